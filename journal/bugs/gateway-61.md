# gateway-61: one unanswered ask for the time stops a gateway's 404s for three minutes

**Showed.** A gateway named one node, and one connection to it got no answer. Gets of what was never put had 503 for 180 s, with `/health` at 200 (real). With two named nodes it cost nothing.

**Cause.** The fix of [clock-10](clock-10.md) has one ask at a time for each host, and that ask has the client's timeout of 180 s. The fix stays, since without it a 404 can be wrong.

**Fix.** Under [the new rule](../how-far-the-chain-has-got.md) a round waits 3 s for a host, and the next begins a second later.

**Test.** `unanswered_question`, and `a_host_that_hangs_costs_a_404_only_its_timeout`.

**Found by.** A tester.
