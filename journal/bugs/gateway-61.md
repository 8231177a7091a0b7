# gateway-61: one unanswered ask for the time stops a gateway's 404s for three minutes

**Showed.** A gateway named one node, and one connection to it got no answer. Gets of what was never put had 503 for 180 s, with `/health` at 200 (real). With two named nodes it cost nothing.

**Cause.** The fix of [clock-10](clock-10.md) has one ask at a time for each host, and that ask has the client's timeout of 180 s. The fix stays, since without it a 404 can be wrong.

**Open.** No fix has been tried: it was found too late for one to be checked. A timeout of a few seconds should do.

**Test.** `unanswered_ask_for_the_time`, which is marked.

**Found by.** A tester.
