# admitted-13: a sender of whole blobs took one from each builder

**Showed.** The guide said so. With a new builder in every slot, such a sender could have every blob.

**Cause.** A sender's debt is known only to the builder that served it, and each blob starts with the largest payload.

**Fix.** A builder reads the table of the blob before its own, if another built that. If it had a payload of over half a blob, no such
payload may crowd out smaller ones in this one. That needs no gateway's word. gateway-36 narrows it.

Tables do not say whose a payload is, so such a sender still had every second blob beside any number of busy ones, and could shut out a smaller large
payload for good. Its gateway does know. With each offer of a large payload it now says when it, and that client, last had one. The sender who has been longest
without goes first, and each leaves one blob to every rival that has a backlog of small payloads. Beside three busy keys it gets 25 blobs of 100 (simulated).
One that falsely named an old slot could shut out another's large payloads, so gateways now take turns by the clock ([gateway-51](gateway-51.md)).
At first a large payload also gave way to a backlog that fitted beside it, and an older gateway, which names no slot, always went first. A tester showed both (real), and both are mended.

**Late decisions.** Where those come after the next slot has started, a gateway learns too late that its client has had a blob, and a put has only two or
three tries. With decisions one slot late, a sender of whole blobs made 670 of 1,011 modest puts lapse. Not counting undecided slots as waited has brought
that down to 72 of 1,037, and with two slots to 452 of 1,026 (simulated). Four more fixes were built, and taken out again (all simulated, over 100 slots):

| Fix | Modest puts that lapse, one slot late | Why it was taken out |
|---|---|---|
| None | 72 | |
| The gateway presumes that an undecided offer was taken | 86 | The sender has 3 whole blobs confirmed, in place of 35. |
| Builders take no payload that crowds out others in odd slots | 5 | A sender who is within its share can fall into step with that, and had none of 24 confirmed. |
| A put that was left out does not wait for the next slot's decision, if another built that | 116 | Whole blobs come round sooner too. |
| The same, and builders take no such payload in two slots of each four | 0 | Beside three busy keys the sender has 18 blobs of its 25. Two slots late, and beside a sender within its share, 250 modest puts lapse in place of 136. |

The last was taken up with [the simpler queue](../rationing.md#the-builders-queue), for a builder that does not know the blob before its own. No modest put then lapses one slot late. Two slots late, though, a put has one try within the default patience, so every whole blob makes some lapse, whoever goes first. Such a chain needs a longer `patience_s`.
`whole_blobs_cost_modest_clients_no_put_among_many_builders_where_decisions_are_late` tests the fix.
`whole_blobs_cost_modest_clients_no_put_where_decisions_are_two_slots_late` is expected to fail.

**Test.** The tests in `histories/overload.rs` that have "many builders" in their names, on the real queue and gateways, and
`a_builder_takes_the_large_payload_whose_sender_has_been_longest_without` on the real port. No test of real processes asserts that the table is read.

**Cost.** A builder reads a table before each turn that follows another's. Offers have one more header, which older builders ignore. Senders of large payloads
wait for each other's, which with four of them can outlast a put's patience. A gateway that restarts forgets whose the last ones were.

**Found by.** The project's own records.
