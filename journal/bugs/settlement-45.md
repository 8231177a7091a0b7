# settlement-45: a root is given up while the only source that has it is down

**Showed.** After an hour of a source's failures, a gateway answers 410 for a certificate that it lacks. A relay then sends the handover that shuts the root out (by reading, and the timer in virtual time).

**Cause.** It was the cost of [settlement-40](settlement-40.md). A gateway cannot tell a source that will return from one that is dead or lies.

**Fix.** That timer is gone. A slot gets 410 only once every source says that it lacks the certificate. The contract takes only two terms, so a relay must either hold the handover or shut the root out, and a delay is the lesser harm.

**Test.** `a_source_that_is_down_for_a_day_is_waited_for`, in `crates/signers`, asks a whole collector. Without the fix it got "missed" after 60 minutes. The relay's side is `no_outage_that_ends_well_before_the_expiry_loses_a_root`.

**Cost.** If a gateway has missed the certificate of one of its own puts, one dead or lying source holds the handover, and with it the next term's roots, until that root's term expires. A damaged certificate always did the same.
No root is lost by that, since the handover goes before its own expiry. The relay's log names the root and `archive.sources`, and to remove that source ends the wait.

**Found by.** An independent check of the promises.
