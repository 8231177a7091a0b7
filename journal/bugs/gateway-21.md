# gateway-21: the guide could not undo a false decision

**Showed.** After the guide's steps the true decision still got 409 (simulated).

**Cause.** `Ledger::compare` also believes `blobs/SLOT/evidence`, which the guide left in place.

**Fix.** The rule stays, as it protects a slot whose record is lost. The guide now names `blobs/SLOT/` and `kept/SLOT/` too.

**Test.** `a_false_decision_can_be_undone_as_the_guide_says`, which removes what the guide names.

**Cost.** None.

**Found by.** The review.
