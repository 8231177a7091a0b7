# security-15: a stranger chose whom a node asked for peers, and a gateway for the time

**Showed.** Sixty handshakes with a boot node, with records that copied an honest informant's number and address, left a newcomer at one peer of five for 100 s. And handshakes under honest peers' node IDs
left one wrong clock in a gateway's table. That gateway had no boot node, and its own clock and client were 20 s behind, so it gave 404 for eight confirmed puts of eight (both real).

**Cause.** A record counted if it named a proven address, which anybody can copy, and the last one won. The time was asked only of those in discv5's table, from which a failed handshake removes the node ID that it
claims. A third of the answers was believed, even of one answer.

**Fix.** A record that has spoken from its validator's proven IP address is kept outside the table, and no untried one replaces it. A record with no port for discovery at that address is never asked. The peers' time needs
answers from over a quarter of the view, or 13.
A second tester got the same 404s in two more ways. A record could copy a validator's IPv6 address and be asked at the stranger's IPv4 one, so the time is now asked only at the proven address.
And the restarts of [security-12](security-12.md) ended the exchanges with far peers, which left near colluders, so a question is now asked again after one. That alone did not pass the tester's case.
A peer's first answer now counts without its later ones, and a round does not count if it has under two thirds of the most answers so far.

That was not enough either. A stranger can keep records from a node that has never heard them, and a quarter of the view then set the time. With four colluders of eight, a gateway gave 404 for eight confirmed puts of eight,
also after they had fallen silent (real). The last rule also caused [security-16](security-16.md).

All those rules counted among the peers who were heard, and the attacker chooses those. They are gone. The time must now be no earlier than the answers of more validators than `colluders_max` of the whole set, so one of them is honest.
A round with fewer answers gives no time, and no round depends on an earlier one. Each answer is signed with the validator's key, over a random token, so neither a record nor an address is trusted. The whole time that the round took is added, so
it does not help to hold an answer back. Before each round the gateway asks four peers who has called on them. discv5's look-ups were tried for that, and failed `host_behind_without_boot` once in seven runs. They
keep giving the same few records, which is the likely cause. After a minute with no time it warns.

| Option that lost | Why |
|---|---|
| Take the time only from hosts that the operator has named | The first member of a network has none, and a restart is promised to need no boot node. Both would give no 404. |
| Ask a random sample of the set over the protocol's port | It would serve a set of any size. It needs a new message, and colluders could stop it by silence all the same. |

**Test.** `only_colluders_heard`, `forged_callers`, `evicted_clocks`, `colluders_do_not_put_the_time_back_whoever_else_is_heard`, `nor_do_colluders_who_are_the_only_ones_asked`,
`a_time_counts_only_under_the_validators_key_and_for_this_question`, `a_record_is_not_reached_at_the_address_that_it_has_copied` and `a_question_outlasts_a_restart`.

**Cost.** A new `TALKREQ`, which older nodes do not answer. The rest falls only on a gateway that no boot node or named node tells the time. It gives no 404 until over 60% of the set have answered, which colluders can prevent.
With 100 validators, a gateway that had restarted with no boot node gave its first 404 after 20 s (real, one run).
It asks at most 256, so it gives none with over 426 validators, or about 405 if 5% are down (derived), nor with one or two. If barely enough answer, one clock that is ahead puts its 404s off. A round errs late by up to 3 s, and 404s take that much longer.

**Since.** A 404 now rests on reports of slots, and not on the time. [That entry](../how-far-the-chain-has-got.md#the-old-bugs) names the tests that keep this fixed.

**Open.** One named host that reports a slot far ahead stops Keccak 404s. To outvote it would let two lagging hosts hide a right one, which gives a wrong 404. `one_host_that_is_far_ahead_stops_no_404` is marked.

**Proof that no design avoids it.** The assumption is that one reporting host is honest and current, and not that most are.

1. In run A three hosts report. One lies, and says slot n + k. The other two, the gateway's client and its clock all say n, which is true.
2. In run B the chain is at n + k, and that host is the honest one. The others, the client and the clock are k slots behind. A put was confirmed in slot n + k.
3. The gateway's inputs are the same until its ledger has slot n + k.

A 404 before then is wrong in B, so A cannot have one for k slots, and the liar chooses k. A host could be made to prove its report by the votes of slot n + k, but the gateway that is behind does not know that slot's validators or randomness, so it must wait for a report that it cannot check. A design can outvote the host only by assuming more, such as an honest majority of reporters or a clock that is less than k slots behind. Either turns B's 503 into a wrong 404.

**Found by.** A tester.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands in part:** from reports alone, a gateway cannot outvote one host and stay right with only one honest one. That is the limit of [open-5](open-5.md).

It falls for a gateway that can put. On a report that is far ahead, it puts a nonce. If that comes back in a slot below the reported one, the report was false, and the gateway can drop that host.
This assumes nothing more, since in B the nonce cannot land below n + k. It costs one put for each liar. The marked test's gateway can put, so the test lies outside the proof.

**Merged** with [open-5](open-5.md), whose name its test now has in its mark.

**Fixed** there for a gateway that can put, by a nonce. The test passes, and has no mark.
