# open-12: on an Arbitrum chain, a poster can make an invalid certificate valid after posting it

**Showed.** There the block hashes that a contract sees can be foreseen, and so can an anchor (by reading).

**Cause.** Only the guide ruled such a chain out.

**Fix.** A gateway stores and judges nothing if its node's blocks have Arbitrum's field `l1BlockNumber`, and says why.

**Test.** `nothing_is_stored_or_judged_on_an_arbitrum_chain`, in `crates/nitro`.

**Cost.** None.

**Found by.** The project's own review.
