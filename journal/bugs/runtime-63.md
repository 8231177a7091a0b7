# runtime-63: a second process with a young view decides the same slot as the first

**Showed.** A twin joined just before an announcement, knowing nine validators from `discovery.peers_file`, and its discovery was two seconds slow. Both processes recorded a verdict in 5 runs of 5, and those differed
when the first was paused (real, 30 validators). A builder with such a view and an empty folder signed a second header in 5 slots of 5.

**Cause.** Any nine answers were a majority, after which a run asked no more. But its registrars are the first 16 candidates *in its view*, so the two runs had none in common.

**Fix.** Only answers from the first 16 candidates, which are the same for every run, end the asking. Until then a run claims at each new registrar that it finds, and a rival that one of them shows still bars the slot.
In its first two slots, a run that has found none of those 16 says nothing, unless it is a node and has found 30% of the stake. A builder has no such excuse, because it signs at once.

A second tester showed that one such candidate, if it has just restarted, still let a builder sign twice (real, 4 slots of 4). So a new builder now waits a quarter of the notice for most of the 16
(`a_new_builder_does_not_go_by_one_registrar_that_has_forgotten_its_claim`). It cannot wait for good, since most may be hostile.

**Rejected.** To take the right back while a new registrar is awaited: colluders could then enter a view one at a time, and put off the vote. To insist on one of the first 16 for good: under the brief's adversary one validator in a thousand would never decide.

**What is left** is [runtime-21](runtime-21.md). A view that never has an honest registrar of the other run is a partition.

**Test.** `a_second_process_claims_at_the_registrars_that_it_finds_after_others_have_answered`, `a_new_process_that_has_found_few_peers_and_none_of_its_registrars_says_nothing` and `a_new_builder_waits_until_it_has_found_one_of_its_registrars`.

**Cost.** A new run with such a view has no verdict for up to two slots, where it had "unavailable". A builder whose first 16 candidates all hide from it loses its turns in the two slots after its join ([runtime-67](runtime-67.md)). If half are silent, its first claim takes up to 2.7 s.

**Found by.** A tester.
