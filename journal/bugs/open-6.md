# open-6: twins that could reach each other both went on deciding

**Found by.** The project's own records, and then a tester on real processes.

**Showed.** With different boot nodes, or one that had just restarted, twins gave opposite verdicts in up to six slots of eight.

**Cause.** Only boot nodes brought twins together, and heard from each every five minutes.

**Fix.** Both [claim](../claims.md) each slot at the same validators, however they came to know those.

**Test.** `twin_after_a_rotation`, whose twin has another boot node, and `a_second_process_gives_way_before_its_first_slot_and_the_first_keeps_its_verdict`.

**Cost.** That of [claims](../claims.md).
