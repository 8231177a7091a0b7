# custody-89: a new network stays at 206 while over 5% of its validators have not started

**Shows.** The chain has had a slot without a blob before any node first joined, and one of four validators is down. The others say 206 until it answers or the slot expires. They vote and serve.

**Cause.** All say *unknown*. They see just what new disks see beside the stopped keeper of a rejected blob ([custody-80](custody-80.md)).

**Tried.** [custody-85](custody-85.md) ends the wait for up to 5%. A larger share would have five new disks of six say 200 without the sixth's blobs, which `five_new_disks_wait_for_one_stopped_keeper_through_a_restart` forbids.

No rule on the node's side can meet both tests. In each, a new folder is told of rejected slots, later blobs arrive, some peers say *unknown* and the rest are silent. Only a slot's builder could say that it signed nothing, which takes a new message, and a builder that is up and honest.
Asking a keeper when it is back ([custody-93](custody-93.md)) would limit the harm of saying 200, but would widen [custody-94](custody-94.md) from a twentieth to any share. So the wait stayed, while there was one signal.

**Fix.** Readiness [waits for no rejected slot whose blob nobody offers](../readiness.md). Such a slot counts in `unsure_slots`.

**Test.** `a_new_network_of_four_gets_ready_with_one_down`.

**Found by.** A tester, on real processes.
