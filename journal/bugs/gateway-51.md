# gateway-51: a gateway that lies about its last large payload shuts out others' large ones

**Showed.** Two gateways always had a payload of over half a blob waiting, and each slot had a new builder. If both were honest, each had 50 blobs of 100. If one always named
an old slot as that of its last, the other had 1 (simulated, on the real queue).

**Cause.** The fix of [admitted-13](admitted-13.md). The sender who says that it has been longest without goes first, and no table says whose a payload was. After 32 slots the honest gateway names no slot, but
it is then taken for an older one that may have had the last blob, since nobody has owned up to that.

**Fix.** Builders go by the one thing that they all know, which is the slot's start. The gateways that have a large payload waiting take turns of two slots, in the order of their keys. The blob before can
make a payload give way in the first slot, and a smaller one that passes it there cannot make it do so in the second. A gateway's word orders its own clients, and can give its own turn up, which then goes by
word as before. The honest gateway now has at least 40 blobs of 100, as the test demands. Beside a liar that goes round any four of five kinds of offer, it has a whole blob at least every seventh slot (simulated).

Turns that could not be given up made three of 17 large puts lapse at three honest gateways, where none does now (simulated).

**Test.** `a_gateway_that_falsely_names_an_old_slot_does_not_pass_others_large_payloads` and `nor_does_it_whatever_else_it_offers_and_when`. Their control is `large_payloads_of_two_honest_gateways_take_turns_among_many_builders`.

**Cost.** A rare sender of large payloads looks just like a liar, so it no longer goes first. It may wait two slots for each other gateway that has one waiting, also where those are smaller. With a sender of whole blobs at
each of three gateways, 6 of 11 puts of 90% of a blob lapsed, and 3 of 11 when turns went by word alone (simulated).

**Now.** [One ration and a simpler queue](../rationing.md) have replaced this fix. The second test is `a_lying_gateway_does_not_shut_out_whole_blobs_whatever_it_offers_and_when`.

**Found by.** The project's own records.
