# custody-46: a restart in the next slot lost a confirmation that was still pending

**Showed.** Members passed a slot by silence, said "pending" at its end, and were restarted after their verdict on the next. They gave no outcome, so a fooled one would have raised no alarm (real, 256 nodes).

**Cause.** A node resumed only its newest verdict's confirmation. Since [admitted-11](admitted-11.md) one can outlast its slot.

**Fix.** It resumes each of its 20 newest verdicts that was due and has no blob on the disk. That covers four minutes, and a slot that is asked for in time has its outcome within three unless it waits for earlier ones.

**Test.** `a_confirmation_is_resumed_although_later_slots_have_verdicts`. The run with 256 nodes was not repeated.

**Cost.** No record says which confirmations had ended, so a restart can repeat up to 20, with their "unconfirmed" and its alert. A node that is restarted with `confirm = "always"` newly set fetches those slots too.

**Found by.** A tester.
