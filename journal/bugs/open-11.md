# open-11: signers who are corrupted after the draw can forge a certificate

**Open, and no limit:** a design avoids it, and is not built. Every figure is derived.

**Cause.** The 400 seats are public from the draw until the term expires. Among 10,000 validators, 60% need only about 1% more of the stake to reach five sixths of them.

**No public sample avoids it.** Let the contract take a root on the signatures of k seats that are known beforehand, among n equal validators. The attacker corrupts those k, which is a share k/n, and signs a false root. The contract sees what it would see of a true one. So a public draw withstands a further share x only if its quorum has over x·n seats that do not collude. For 10% that is 1,000, of about 4,300 seats.

**The design: a secret draw for each slot, with keys that are erased.**

1. A term commits to the keys and stakes of the whole set. Each validator registers a key for the draw, and a Merkle root of one signing key for each slot.
2. A validator has a seat in a slot if the hash of its BLS signature on the term and the slot is below a bound that grows with its stake. That signature is unique, so nobody can try twice, and nobody else can compute it.
3. One that has a seat downloads the blob, signs the root, erases that slot's key, and only then sends its share. Without the erasure, the attacker corrupts those who have shown their seats, and signs another root for a slot that nobody relays.
4. A certificate is enough such shares, each with its proof of a seat. A handover is drawn and signed the same way.

Whoever is corrupted has then been chosen blindly, so late corruption counts like any other. The number of seats is now random too, which takes more of them:

| Seats expected | Demanded | 61% draw that many in a slot | With 5% crashed, too few sign |
|---|---|---|---|
| 400 | 342 | 1e-9 | 2e-2 |
| 800 | 621 | 1e-9 | 3e-8 |
| 1,200 | 973 | 2^-64 | 3e-8 |

The last row matches today's margin against a ground draw. Three times as many validators download each blob. The proofs of seats cannot be summed, since each is hashed. At about 20,000 gas for each, in calldata and batched checks, a root takes 20 million gas in place of 254,000.
So the certificate must be wrapped in a succinct proof, which a contract checks for about 300,000. That prover, and keys that a restored backup must not bring back, are why it is not built.

**The simple design** has all 10,000 sign. Each downloads every blob, and a root with a sixth absent takes about 9 million gas, at 5,300 for each absentee.

**Until then,** keep the time from a draw to its term's expiry short. Since [the contract keeps every unexpired term](../every-unexpired-term.md), that is all the time that the attacker has.

**Test.** `a_little_corruption_after_the_draw_makes_no_quorum`, which is marked.

**Found by.** The project's own review.
