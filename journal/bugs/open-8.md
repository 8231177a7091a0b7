# open-8: under two slot lengths, one key gave two verdicts

**Found by.** The project's own records, and then a tester on real processes.

**Showed.** A key moved to a host with `slot_ms = 6000` that reached nobody, and back within 8 s. One run recorded `thin_view`, and the next voted.

**Cause.** A new tenure's wait shrinks with its own host's slot length, so it fitted into the other host's short break.

**Fix.** [Claims](../claims.md) do not depend on those spans. A run that reaches nobody says nothing, and one that does leaves a claim which stops the other.

**Test.** `one_key_twice`, and `a_quick_restart_is_no_rival_of_its_own_tenure`, in which a run after a short break meets another's claim.

**Cost.** That of [claims](../claims.md).
