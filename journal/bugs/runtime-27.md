# runtime-27: a restarted member that cannot vouch for its log sits out the open slot

**Showed.** Of 401 slots of members under power cuts, 2 had no verdict, although the member was back in time with its log intact (real
processes). After a real reboot no member decides the slot that is open when it joins.
Of 313 nodes that all lost power just after an announcement, 211 sat that slot out (simulated).
A member that has no verdict on the slot before sits out too, whenever it joins. A restart of 4 s that began at +0.4 s so cost that slot and
the next, and 12 of 3,431 slots of members had no verdict in a run of random faults (real processes).

**Cause.** A power cut can lose the seal's last entry, and a reboot changes the fingerprint. The log then looks just as a restored image of
the disk does.

**Open.** The two cannot be told apart by anything on the disk, and after the image the slot may have been decided. So promise 2 and promise
3 conflict, and promise 3 is kept. To sync the seal would help only a machine that loses its disk's cache and does not reboot. To decide a
slot that has yet to start by the clock would let an old copy and a slow clock change a verdict. It costs one slot, and only to a member
that is back before that slot's deadline.
An original log that is older was let decide a slot that had yet to start, and that was withdrawn with the fix for a folder that is put back
([runtime-7](runtime-7.md)): another folder of the key may resume the same slot after its start. To allow it for a log that had taken on the
slot before would narrow this bug, and would take three changes of folder within two slots to break. That has not been tried.

**Test.** `a_member_that_is_back_from_a_reboot_before_the_deadline_has_a_verdict`, which is marked as expected to fail.

**Found by.** The promise check, as what runtime-7 leaves.
