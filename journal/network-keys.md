# Network keys, and votes that the client signs

**The problem.** One key signed votes, made every MAC and set the assignment. It had to be on the host, and a number could never change it.

| Option | Outcome |
|---|---|
| Leave under one number, and join under another | Works today, but takes two processes for the hour of custody. |
| Add a `vote_key`, and let `key` change | The assignment and the mark on `data_dir` would change with it, and all three checkers of proofs would need the new field. |
| Peers accept either key until they hear the new one | A node would have to reach all 10,000 peers before any of them could reach it. |
| **Keep `key` for good, and let each set name a `network_key`** | Chosen. Custody, votes and proofs are untouched. |

A MAC's key was already derived for a slot that both sides know. Both network keys are now those of that slot, so all parties change over at one announcement, and no message or field was added.
The node holds both keys meanwhile. In a story of 24 nodes a replacement loses no slot and no datagram (simulated), and `case/network_key_replaced` does it by SIGHUP on real processes.

**A trap.** A node that lacks its new key must not go on with the old one. Honest peers would not hear it, while colluders still could, which is how to fool a node that trusts silence. It is mute instead, and the check `keys` warns as soon as the set is named.

**Another.** Network keys need not differ, which [let colluders share a seat](bugs/keys-1.md).

**Signing elsewhere.** The node could call a remote signer, but that puts a network call and a second protocol in the daemon. The client has a signer already, so the node emits `unsigned_vote` at the point where it would have signed: after the sync, and
before the deadline. It is a topic of its own, so an older client never sees a vote without a signature. The client still trusts its node about availability.

**Left as it was.** A builder's key signs every batch of strands as it seeds, so it stays on the host. Votes stay Ed25519.
