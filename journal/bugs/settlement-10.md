# settlement-10: a gateway hides its standby's puts from the relay

**Showed.** A gateway that had lost its consensus client served handovers from the shared archive, and not the other gateway's put. The relay shut that root out (real).

**Cause.** It listed a term's puts once, and then answered from memory.

**Fix.** A list is good for one slot. An answer says `incomplete` if the archive could not be listed, and a handover then waits.

**Test.** The case `settlement_objects`.

**Cost.** Two listings of the archive in each slot, while a relay runs.

**Found by.** A tester, on real processes.
