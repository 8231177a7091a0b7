# gateway-51: a gateway that lies about its last large payload shuts out others' large ones

**Showed.** Two gateways always had a payload of over half a blob waiting, and each slot had a new builder. If both were honest, each had 50 blobs of 100. If one always named
an old slot as that of its last, the other had 1 (simulated, on the real queue).

**Cause.** The fix of [admitted-13](admitted-13.md). The sender who says that it has been longest without goes first, and no table says whose a payload was. After 32 slots the honest gateway names no slot, but
it is then taken for an older one that may have had the last blob, since nobody has owned up to that.

**Open.** No fix was built. A builder could hold a gateway to what it has taken from it itself, but that does nothing where builders seldom return. It could draw lots when nobody owns up to the last
blob, but that also happens whenever an honest sender has finished. To undo the fix would let any client shut out smaller large payloads without a lie, whereas this takes a gateway that builders admit.

**Test.** `a_gateway_that_falsely_names_an_old_slot_does_not_pass_others_large_payloads`, which is marked. Its control is `large_payloads_of_two_honest_gateways_take_turns_among_many_builders`.

**Cost.** None.

**Found by.** The project's own records.
