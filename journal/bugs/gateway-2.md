# gateway-2: a put was confirmed after a failed folder sync

**Showed.** Every `fsync` of `slots/`, or of `blobs/`, gave EIO, and puts were confirmed all the same (real). A power cut could have undone
them.

**Cause.** `object_store` links a file or makes a folder, and then syncs its parent. If that failed, the retry found the thing there and
synced nothing. The ledger also took a record that it could read for a durable one.

**Fix.** Each write to a folder syncs every folder above its object, also when the object was there already. Before the first put of a slot
is confirmed, its record is written again.
A folder whose sync has failed is tried again at each later write, since a mended object in it would not be written a second time.

**Test.** The case `failed_folder_sync`.

**Cost.** Three or four more syncs of folders for each object, and one more write and read for each slot that has a put. Their time was not
measured.

**Found by.** The review.
