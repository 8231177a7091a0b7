# gateway-47: with slow finality, a 404 takes as long as finality

**Showed.** On a chain that decides 60 to 144 s late, 21 gets had no answer after 100 s, and 18 more got their 404 after 66 to 100 s. Confirmed payloads were not held up (real).

**Cause.** A 404 must cover every slot that had started when the question came, so the get waits for the decision on the last of them ([gateway-14](gateway-14.md)).

**Open.** No fix is possible within the chain interface. A gateway cannot tell a chain that decides late from a client that passes decisions on late, and in the second case
another gateway may have confirmed the payload. To end the wait with a 503 would give no 404 ever, as each repeat begins anew. To answer a repeat as of the first
question would deny a payload that was confirmed between the two.

An independent check attacked this by reading: it stands only while the chain interface stays as it is. If a client also passed on the time of its chain's latest block, with the last slot that was final then,
a gateway could tell late finality from a late client, and give the 404 once that time is past the question's. That is left to try.

**Test.** `what_was_never_put_gets_its_404_soon_where_finality_takes_minutes`, which is marked.

**Cost.** None.

**Found by.** The promise check.
