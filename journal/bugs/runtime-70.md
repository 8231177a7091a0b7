# runtime-70: a client that is restored from a backup gives a slot out twice

**Showed.** A node was given a slot. Its consensus client's record was put back from a backup, and a second process with the same key was joined on a new folder. Both recorded a verdict (real).
One restore of a whole host within a slot is enough. Only a peer that shows the first one's claim in time could stop it. 4bc85499 skipped such a slot.

**Cause.** [The fence](../fence.md) distrusted a record that was missing, and trusted one that was old. The manual, the specification and both example clients all did so.
A client that had lost its record and was a slot behind gave that slot out again too.

**Fix.** A client that starts gives nobody a slot that is already out and that its record lacks. It keeps the record in memory, so a file that is put back while it runs changes nothing.
The Python client also gives nobody a slot that began before it started. The example chain catches up before it joins, which has that effect.

**Cost.** A node skips a slot that fell due while its client was down. A client that missed an announcement has the same disk as one whose backup was taken just before it, so it cannot give out the slot in one case and not in the other.

**Rejected.** To trust a record whose newest life is still running. A later record may have given the slot to a standby.

**What remains.** A copy of a running host with its memory is [two clients](runtime-21.md#the-limit).

**Test.** `restored_client` and `lagging_client` (real), and `a_restored_file_gives_no_slot_twice` in the example chain.

**Found by.** A tester.
