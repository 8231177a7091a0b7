# custody-38: a node said "unconfirmed" of every slot in whose validator set it was not

**Showed.** A newcomer was asked to confirm a slot from before it came in, and a leaver one from after it left. Both said "unconfirmed" of a healthy blob after 24 s (real).

**Cause.** A download asks under the MAC, and custodians took a message about a slot only from that slot's validators.

**Fix.** They take a request for cells or pages from a validator of any set that they know. It is owed nothing, and takes its chance with readers' requests.
`confirm = "always"` covers such slots too. A node that no known set has cannot be served in this way, so it refuses the request with 409 and the reason.
At first `always` also tried on such a node, and raised the alarm in every slot, which a tester found.

**Test.** `a_newcomer_and_one_who_has_left_confirm_the_slots_that_are_not_theirs`, and `a_node_that_confirms_every_slot_begins_only_once_a_set_has_it`.
`only_a_validator_may_fetch_from_a_slot_that_is_not_its_own` shows the limit: a builder's key is known, and is refused.

**Cost.** The protocol changes, and peers of an earlier version still drop those requests. Such a holder serves readers, but does not hand the blob on.

**Found by.** A tester.
