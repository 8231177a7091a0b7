# runtime-20: `rm data_dir/*` let a second process in

**Showed.** After the files of a running node had been removed, a second process started on its folder (real processes).

**Cause.** The lock was on a file, which can be removed and made again.

**Fix.** The directory itself is locked too. The file's lock stays, for earlier versions and for file systems that cannot lock a directory.

**Test.** `removed_lock`.

**Cost.** None.

**Found by.** The review.
