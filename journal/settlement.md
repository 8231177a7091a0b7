# Settlement: who signs, how shares travel, and how a halt ends

A rollup's contract could not check that a batch was published. Our proof of 1 KiB is 253 KB, in hashes and signatures that the EVM lacks, and the votes in it say nothing of whether a listing is true.
So a standing set of signers holds each accepted blob, and signs a Keccak root of its true listings. [An independent check](settlement-review.md) attacked the sketch before anything was built.
This entry has the answers, and the design around [the contract](settlement-contract.md).

## The findings

| | Finding | Answer |
|---|---|---|
| 1 | Grinding the draw | Over five sixths of the weight. A set of up to 400 is not drawn from. |
| 2 | Drawing among the registered | The chain gives the whole set, and a seat without a key is silent. `stake` cannot be left out. |
| 3 | Rogue keys | The chain never names signers. Each process draws them, and checks each proof of possession. |
| 4 | Seats that repeat | A leaf for each validator, with its weight. |
| 5 | Old signers | Two terms count, each for its own slots, until an expiry in the chain's time. |
| 6 | Asking less after a halt | Never. |
| 7 | Replay | A statement covers its term's ID, and that covers the chain. **An ID does not cover its predecessor's,** as the check proposed: a restarted node would need every term since the first. A handover signs both terms, and so links them. |
| 8 | False listings | The root comes from the file on the signer's disk, whose header is compared with the accepted one after it is read. A gateway computes it again, and serves no proof if the two differ. |
| 9 | Two roots for a slot | A pledge is synced before each signature. |
| 10 | A handover that rides on a blob | It takes only a decision. Signers repeat it until their term expires, and gateways keep it for good. |
| 11 | Known signers | Not repaired. The guide states the assumption. |
| 12 to 16 | Nitro | Receipts, in the contract. |

**One departure on halts.** The check had a term go on signing until its handover succeeds. Every signer would then have to learn whether that has happened, and they could disagree. Here the chain alone says which term
has a slot. Little is lost, since a term that cannot sign a handover cannot sign a root either, unless colluders choose so. The later terms sign meanwhile, so a late handover releases all their certificates, and a new contract has a live term to begin from.
A term whose keys have no quorum is void, because a handover to it would end the contract. To refuse such a term [ended it too](bugs/settlement-1.md).

**No guardian.** The peers' bridges have a key that can replace the verifier, and so can forge. Here a halt that outlasts the expiry takes a new deployment. A rollup points to that with the upgrade key that it already has.

## Options

None of the losers was built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the signer runs | In the node, on its confirmation. It then serves what it signed, and its download pauses for a live slot. | A process beside it would read the blob, and neither serve it nor know when the link is needed. |
| How shares travel | Through the consensus client, as votes do: 82 KB a slot, and no new datagram for colluders to use. | Gateways that poll signers need 400 public ports. Signers that push need a list of gateways. |
| Who adds them up | Each gateway, which verifies every share. | An aggregator can leave signers out. One check of the sum is spoilt by one bad share, which 60% would always send. |
| The signer's key | It follows from the node's. To register is all that it takes to opt in. | A second file for everybody. `signer_key_files` is there for rotation. |
| What a gateway keeps | Each blob's listings, at 72 bytes a payload, from the download that its audit makes anyway. | A path for each put is up to 466 bytes, and would make puts wait for the whole blob. |
| What is relayed | Slots in which the relay's gateway has confirmed a put. | Every slot is 1.8 billion gas a day (*derived*). |
| Transactions | `k256` and `alloy-rlp`, which discv5 already brings. | All of `alloy`, for one kind of transaction and eight calls. |

## The deadline

No job of settlement begins from a second before a slot until its deadline, and each runs on a thread of niceness 10. That includes drawing a term and verifying shares.
So a certificate never comes before the deadline, even if the chain decides sooner.

On a devnet of nine signers at grid 512, on 13 cores that were shared, with a load of 130 on the machine's 32 (*real, scaled down*, one run):

| | 1 KB | 33 MB, three slots |
|---|---|---|
| From the slot's start to a proof at the gateway | 4.5 s | 6.6, 16.1 and 18.3 s |
| CPU for a root, which a signer also reads from its disk | under 20 ms | 240 to 570 ms |
| Serving a proof | 0.7 ms | 0.8 to 2.2 ms |
| Serving 32 bytes with their opening | 7 ms | 0.3 to 1.1 s |

One of those jobs took 5.9 s for its 570 ms, and so ran 0.9 s into the next slot, at its low priority. A job is not paused once it has begun.
The committee's p99 was not measured with signers at full size, since the simulator has none. Their only traffic over UDP is that of `confirm`, by 400 nodes.

## Not done

- The example BFT chain names no terms, and a devnet on several hosts has none.
- A gateway that was away for a slot's whole hour cannot get its certificate from another, but for a copy of `settlement/` in the archive. The archive's rounds do not check those objects.
