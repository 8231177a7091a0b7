# An independent check of the settlement sketch

The sketch had a standing committee of 400 seats, of which 300 sign a Keccak root of a slot's true listings with BLS keys, and also sign their successors. A Nitro certificate carried
those signatures. This check read the sketch before anything was built. Every figure is *derived*, from exact binomial tails.

## Who forges, and who halts

Seats are drawn by stake, with replacement. Shares are of the stake.

| Seats demanded | 60% draw that many | Forges once in 1e9 draws | Once in 2^64 | In half of all draws | Silent: halts one term in 1e6 | Halts half of all terms |
|---|---|---|---|---|---|---|
| 300 | 2^-32 | 60.6% | 52.8% | 74.9% | 15.9% | 25.1% |
| 320 | 2^-56 | 66.3% | 58.5% | 79.9% | 11.8% | 20.1% |
| **334** | 2^-78 | 70.4% | 62.7% | 83.3% | 9.1% | 16.7% |

No threshold stops 60% from halting, since it would have to be over 60% and under 40%. So a certificate is safe against 60%, and is made only while the silent and the crashed are few.

## Breaks that forge

1. **Grinding the draw.** 2^-32 is the chance of one draw. On a RANDAO, k colluding proposers in a row have 2^k choices, and come with a chance of 0.6^k, so the product has no bound. Randomness
   from a block's hash gives 2^32 tries in hours. One captured committee names every later one.
   *Repair:* demand **more than five sixths of the weight**, 334 of 400. 5% crashed then halt one term in 1e17. If the set has at most 400 validators, draw nothing: all sign, weighted by stake.
   Never draw again after a failure, since each retry is one more try.
2. **Drawing among those who registered a key.** Colluders all register. If a quarter of the honest do, 60% of the stake is 86% of the draw.
   *Repair:* draw from the whole set. A seat with no valid key stays in the total weight, and never counts as having signed.
3. **Rogue keys.** The contract sees only an aggregate, so it cannot check possession.
   *Repair:* every signer of a handover checks each successor's proof itself, and computes the aggregate and the tree itself. The proof has a tag of its own, and covers the chain and the validator's Ed25519 key.
   Refuse the point at infinity and points outside the subgroup, and treat such a validator as having no key. Keys come with the set, before its randomness.
4. **Seats that repeat.** If the aggregate has a key once and the tree has a leaf for each seat, a forger subtracts a rich validator's key and pays for one seat.
   *Repair:* one leaf for each distinct validator, with its index, key and weight. Absentees come in strictly ascending order, below the count. The term's ID covers the count, the total weight and the weight that has keys.
   Refuse an aggregate that is infinity after the subtraction, for which infinity is a valid signature. Leaves and inner nodes need different prefixes, in all three trees.
5. **Old signers.** A contract that takes any past term's signature can be fooled for ever by keys with no stake behind them.
   *Repair:* a term signs only the slots in its own range. The contract takes roots from the newest term and the one before it, and only until an expiry that the handover signs, as a time of the chain.
   A time counted from the relay would let a late relayer revive old keys. The expiry must be shorter than the chain's unbonding.
6. **Ending a halt by asking less.** If the threshold falls or the draw is repeated after a timeout, 60% keep silent, wait, and forge.
   *Repair:* see "Halts".
7. **Replay.** *Repair:* both messages have their own domain, the Larkspur chain's ID and the signing term's ID. A term's ID covers its predecessor's. The EVM chain need not be signed, since a true root is true on all of them.
8. **False listings.** *Repair:* the root must be a function of the accepted header alone. Sign only if the *confirmed* header is the *accepted* one. Go by the specification's table: only a digest's first entry, and
   nothing from the first overrun on. Hash each payload, and leave out those that differ. A leaf has the digest, the length and the chunks' root. A slot without a bundle has a fixed empty root.

## Breaks that halt, or split

9. **Two roots for a slot.** 60% can fork a BFT chain, and show the honest two decisions. Two quorums of 300 then need 200 colluding seats, which they have almost surely. Two of 334 need 268, one term in 440.
   Both roots are of blobs that honest signers hold, so a root shows publication, and shows the decision only as far as the chain does not fork.
   *Repair:* the first root and the first successor stand. A signer signs one of each, and writes that down before it sends.
10. **A handover that rides on a blob.** Colluders build three slots in five, and leave that one empty. *Repair:* sign it on the decision alone, at the first decided slot on or after the boundary, since numbers skip.
    Signers keep it and repeat it, also after a restart, and gateways keep every handover for good.
11. **Known signers.** After the draw, 60% need 94 more seats, which among 10,000 equals is 0.9% of the stake. Drowning 67 links of 250 Mbit/s takes 17 Gbit/s. There is no simple repair, so state that
    colluders are fixed for a term, and keep terms short.

### Halts

A term that has no successor goes on signing slots until its expiry, so its range ends only with a handover. If the silent return by then, the halt ends by itself. After the expiry nothing that the contract
knows can be trusted, and the way out is a new deployment from a term that its users check against the chain, or a guardian whom they trust. Meanwhile `store` answers with Nitro's text for a fallback, so the rollup posts to Ethereum.

## Nitro

12. **A certificate that carries signatures can never expire,** because the contract does not learn when it was posted. So break 5 has no repair there, and old keys can stop a rollup with a batch that nobody has.
    **One that only names a slot changes from invalid to valid** when the root is relayed. A reader must then wait, and a poster halts the rollup for ever by naming a slot far ahead.
    *Repair:* when it takes a root, the contract stores a **receipt**, `keccak256(slot, root, blockhash(block.number - 1))`. The certificate has the slot, that hash, the leaf and its path. It is valid if they give the stored receipt.
    Nobody can write a valid one before the relay's block, and none ever turns invalid. `store` returns once the relay is deep enough, by default final, since a relay that is mined again has another receipt.
13. **Gateway and contract disagree.** *Repair:* after parsing, the gateway reads the receipt from an Ethereum node **that has the batch's L1 block,** at that block or a descendant. It says "invalid" only if parsing fails or that receipt differs.
    No such block, no answer, a payload that it lacks and a 404 of its own ledger are all "not now". An error must never echo a caller's or a peer's text, since Nitro matches substrings.
14. **The prover's say.** Our trailing bytes, the claimed validity and the call's gas are all the prover's.
    *Repair:* `validateCertificate` reads only the certificate, whose length must be exact. It uses no `abi.decode`, which reverts, and no precompile or `try`, whose lack of gas looks like "false". Receipts need neither.
15. **Reads.** *Repair:* check `keccak256(certificate)` against `certHash`. Take the length from the leaf, the tree's depth from the length, and the chunk's index and size from the offset. Revert on a bad path, and never answer it with no bytes.
    An empty payload, and one over the limit, must be invalid on both sides or on neither.
16. **Old payloads.** A poster can quote any payload of any relayed slot, however old. *Repair:* the contract takes no slot before its first term, and the rollup's readers archive `everything` from there on.
