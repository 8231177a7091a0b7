# The settlement contract, and its formats

Ethereum has neither BLAKE3 nor Ed25519, so it cannot check a proof of publication. The contract checks BLS signatures on a Keccak root, in the design that
[an independent check](settlement-review.md) repaired. The targets were 400,000 gas for a root with 20 of 400 absent, and 60,000 gas and 2 KB for a payload.

## Gas

All figures are *real*: whole transactions on anvil 1.7.1 under Osaka's rules, from `tests/contract`. Absentees are spread evenly, so that they share few siblings.

| A root, of 400 signers | Nobody absent | 20 absent | 66 absent |
|---|---|---|---|
| In plain Solidity | 253,076 | 449,926 | not run |
| With the tree's loop and the sum of keys in assembly | 253,723 | 389,483 | 605,425 |

The guess for plain Solidity was 350,000. It missed the checks of bounds, which cost more than the hashes that they surround. The floor with nobody absent is about 226,000
(*derived*): 21,000 for the transaction, 102,900 for the pairing, 47,600 to hash to the curve, 44,200 for two words of storage, and 10,000 for calldata and the event.

A payload takes 27,505 to 41,650 gas, and its proof at most 466 bytes.

## Choices

| Choice | What lost, and why |
|---|---|
| One list of siblings for all absentees | A path for each is 180 hashes for 20, against about 88. That is 47,000 gas more in calldata alone (*derived*). |
| The contract keeps a term's hash, and each certificate brings the term | To store 400 keys takes 26 million gas for each term (*derived*). |
| Chunks of 128 bytes | The sketch had 1 KiB. Calldata costs 40 gas a byte here, so a read of a 128 KiB payload among 256 would take 89,000 gas (*derived*), where it takes 56,780. The price is that a signer makes 3 permutations of Keccak for 128 bytes, and not 2. |
| A receipt is the root and the anchor, side by side | The review stored their hash, which saves 22,100 gas. But then every proof needs the anchor, and a gateway without an Ethereum node could not serve one. |
| A leaf has the whole generic commitment | With only the digest and the length, a Nitro reader would have to search the ledger for each batch. It costs 36 bytes. |
| A term's ID does not cover its predecessor's | The review asked for that. A restarted node is told only the terms that have not expired, and could not compute it. A handover signs both terms, so the contract's line of terms is unbroken anyway. The same independent check found no break in that. |
| The ABI is encoded by hand, in 20 lines | Every argument is a word or a string of bytes. A library for it would be most of the crate's build. |

A read of 32 bytes is not under 60,000 gas for every payload. Each doubling of the payload or of the table adds 1,280, and a read that crosses two chunks adds at least 3,800. An aligned read of 16 MiB among
2,048 payloads takes about 70,000 (*derived*).
