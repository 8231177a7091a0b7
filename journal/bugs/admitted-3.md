# admitted-3: randomness that is public sooner than a node was told

**Showed.** A node that is told no lead counts on peers that colluders introduced after a randomness that was out 4 s sooner, and passes a withheld blob (a story).

**Cause.** The node cannot see when its chain's randomness became public. It goes by `randomness_lead_s`, which is 4 by default, with 3 s more for clocks.

**Fix.** None is made: this is a wrong configuration, and not a fault of the node. When the randomness is out is a property of the chain, like how it is drawn, and a field in the announcement would only move the same statement to the chain's client. Dating the view from the naming of the validator set needs no setting, but where a set lasts for an epoch, a new node could not use silence until the next.

**Test.** `a_victim_does_not_count_on_witnesses_that_it_met_after_an_earlier_randomness` shows both settings.

**Cost.** None.

**Found by.** The project's own records.
