# gateway-48: an answer with no `Date` waived the check of the time before a 404

**Showed.** After one such answer from any of `gateway.nodes`, a gateway no longer waited for another host's time (in a unit test). If its own clock and its
consensus client were both behind, it could then give the wrong 404s of [gateway-10](gateway-10.md). A proxy that drops the header was enough.

**Cause.** Such a node counted as one that agrees, even where other nodes, boot nodes or peers could have told the time.

**Fix.** Such an answer now counts for nothing. At first a gateway whose only node was on loopback kept the waiver, for the sake of the scripted node of the tests, which sent no
`Date`. That node sends one now, and the exception is gone. A real node's server puts one in every answer, and the gateway takes it from the same answer as its peers.

**Test.** The case `undated_node`, and `an_answer_with_no_date_does_not_stand_in_for_another_hosts_time`.

**Cost.** A gateway whose nodes all send no `Date`, and that has no other source of the time, gives 503 in place of 404. Its log warns of it.

**Since.** A 404 now rests on reports of slots, and not on the time. [That entry](../how-far-the-chain-has-got.md#the-old-bugs) names the tests that keep this fixed.

**Found by.** The project's own records.
