# custody-4: a handover ended after five minutes, done or not

**Showed.** A blob died with its only holder if that had been down for five minutes, if its clock had been five minutes ahead for a second, or if the
custodians kept a second header until a late decision (simulated).

**Cause.** One span from the slot's start ended both the offers and their acceptance.

**Fix.** There is a handover for every blob that is served, for as long as it is served, so no clock ends one. What colluders can waste is bounded by
rounds: only 24 with takers follow each other at once, and 24 more once the chain accepts the blob. No pause is longer than two minutes. A first
version let the pauses grow without limit after those rounds, and seeded histories showed that colluders could use them up while honest custodians
were out of reach. A clock that steps back resets the next round. Only a blob that the chain has rejected is still refused after five minutes, which
bounds a custodian's memory.

**Test.** The three stories of five minutes in `crates/store/tests/keeping/holder.rs`.

**Cost.** A holder sends a round of small offers for each blob about every two minutes of its hour, and colluders who accept get a round of columns
each time, from the uplink that is otherwise idle.

**Found by.** The review of 2bef8d9.
