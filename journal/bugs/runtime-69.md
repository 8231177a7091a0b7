# runtime-69: after a cut, a hello gave a run a slot that its standby had claimed

**Showed.** A node lost its link to everybody, and a standby took the slot. The link came back near the deadline, and the node recorded `no_header` where the standby had `held` (real, 24 honest validators, three runs of three).

**Cause.** The tries that were made during the cut counted as waiting for the registrars. One answered hello then gave the right at the next try, before that try's claims had left.

**Fix.** If no registrar has answered, a run goes on only after it has asked them once more while in touch, and has waited 220 ms for that.

**What is left** is [runtime-21](runtime-21.md): registrars that all take longer look like ones that are down.

**Test.** `a_hello_after_a_cut_gives_no_right_before_the_registrars_have_been_asked_again`, which failed before.

**Cost.** A run whose registrars are all silent, as those of bb811bb2 are, takes 220 ms longer over each question (derived).

**Found by.** A tester.
