# runtime-64: a twin that has given way leaves its dead address at the peers

**Showed.** A second process on another UDP port greeted everybody, and ended as it should. Six slots later 113 of 131 peers still had its address (real). A failover to a standby and back did the same.

**Cause.** The first process had no reason to greet anybody again. Only its check of `reachable` did, to four random peers at a time.

**Fix.** A node that is shown the claim of a run that was alive beside it tells every peer its address when it next holds a slot. A claim stays recent for two slots, so the last such round comes after the twin has ended.

An older claim counts once, because a tester showed that a standby which had died three slots before the failback was missed.

**Test.** `the_first_process_takes_its_address_back_from_a_second_that_has_ended`, and `…_from_a_standby_that_died_slots_ago`.

**Cost.** Up to three rounds of hellos after a twin. Only the validator's own key can make a claim, so no peer can cause them.

**Found by.** A tester.
