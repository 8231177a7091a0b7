# Two runs of a key: what can be noticed, and what cannot

[Claims](claims.md) have since replaced this design, and the premise of its argument.

**Problem.** Tenures keep runs that follow each other from deciding one slot twice. They did nothing about two processes that run at once, which is the likeliest mistake: a
configuration is copied, or a failover leaves the old host up. Both then decide every slot for as long as they run, and take the key's address from each other ([runtime-21](bugs/runtime-21.md)).

Whatever stops a member must be evidence that only its key's holder can make, and must be fresh. Otherwise colluders could silence any member, with a lie or with something that it said before a restart.

| Option | Outcome |
|---|---|
| Believe peers who say that the key has another address | 60% may lie. |
| Give way to a newer signed record of the key | An earlier run's record looks newer if its clock was ahead, and colluders can replay it for ever. It also does not show that its maker still runs. |
| Look for the key's vote before recording "unavailable" | Only members sign, votes go to the chain and not to peers, and the "unavailable" may be the first. |
| Sign a claim for each slot, which peers keep and show to a second claimant | Sound, but every node signs and sends in every slot, on the path of the deadline, and the process that matters is the one that hears no peer. |
| **Ask the other process itself, for a signed claim. Boot nodes only say where to ask.** | Chosen. |

A node gives its boot nodes its discovery address at the start and every five minutes, and hears where else its key has been. While it follows the chain it asks each such address, with a random token.
The answer names the chain, the run, since when it has followed without a break, and its latest slot, and is signed with the token by the validator's key. The later of the two ends with status 2, once the earlier knows a slot that the later would decide.
A lying boot node can hide a twin, but an impostor cannot sign, and a mirror returns the node's own run. A process that is not joined, or has been paused for 8 s, has no claim, so a standby may wait, and keeps its place once it has taken over.

An independent check broke the first version in three ways (real, on loopback):

| The first version | What happened | Now |
|---|---|---|
| Trusted a discv5 session under the node's own ID | discv5 0.12 checks a handshake against the record that it carries, and not against the ID that it names. A stranger with no key ended a validator in 0.6 s. | The claim is signed (`feigned_twin`). A stranger can still write to a key's list at a boot node, and so hide a twin. |
| Gave way to any elder that was current | A process stays current for 20 s after its client has left it, so a quick failover ended the standby, and nobody voted. | The elder must know a slot from after the join (`failover_keeps_the_standby`). |
| (The first mend) began a claim at the first announcement | Two processes that were joined before it began at the same moment, and the original gave way in 2 runs of 10. | A claim begins at the join. |
| Left out boot records with the node's own key | A twin whose boot node was the first process went unnoticed. | Their addresses are asked too (`twin_of_a_boot_node`). |

A twin still goes unnoticed without a shared boot node of this version, and for up to five minutes after that node has restarted (real). That is a limit of this design, and not of every design: asking
the validators for the key's address would find more.

To end is better than to abstain, because a process that stays takes the address from the other.

**What it gains.** The second process ends just after the first announcement that follows its join, which is 8 s before that slot starts, so it never has a verdict (`twin_gives_way`).
**What it costs.** One request to each boot node in five minutes. After a move, one request a slot to the old address, for ten minutes. A boot node keeps up to 8 MB of addresses, and a stranger with 16,384 keys can flush them, which only hides a twin.

## What no design can close

Promise 2 obliges a new validator, with an empty folder, to record a verdict on a slot that it hears of in time, even if no peer answers: colluders and a cut can arrange that, and "unavailable" is then the right verdict.
A node acts on its inputs alone. So take any history in which run A has recorded "available", and run B gets no input that A's existence has changed. B's inputs are also those of a history without A, in which it must record "unavailable". So it does in both.

| Case | Why B's inputs are the same without A |
|---|---|
| Two processes that cannot reach each other, or share no boot node | Silence from A is what B hears when there is no A. Asking every peer would find more twins, but not one that is cut off. |
| B was paused while A stood by, and A has ended or is yet to answer | A member that was only paused owes its verdict when it wakes. We tried to let it record nothing, and a fault test of promise 2 failed. |
| B has a lost or restored log, a client that lags, and a clock that is behind with no boot node to correct it | Each of its witnesses says that the slot is new. |
| [runtime-47](bugs/runtime-47.md): A saw two headers, and B, on an empty folder, sees one | B is a member to whom the second header never came, and that one votes. |

To close any of them, a node would have to wait for a quorum of others before it records, which 60% could withhold, or promise 2 would have to go. Neither run signs "unavailable", so a chain that counts one vote for a member, by header, is not misled.

The same argument keeps [runtime-27](bugs/runtime-27.md) open: a log that has survived a reboot is, byte for byte, an image that has been restored.

For runtime-47 we also weighed two rules that only move the boundary. A new tenure could sit out 8 s and not 6, so that it never decides a slot which an earlier run can have heard of. But then a client that joins and announces at once
loses its first slot to any delay at all, and a chain may announce a minute early. Or a node could ignore headers that come over 6 s early. It would then cast the very same vote, without ever having seen the proof.

### An attack on that argument

An independent check looked for a design that changes B's inputs, or does without them. It was by reading, and nothing was built.

| Design | What it closes | What is left |
|---|---|---|
| A node makes a new log only when its operator says so | A folder that was lost unnoticed, since a newcomer now has an input that B lacks | A restored folder, and an operator who says so after a loss. Nodes that follow the manual of 0cca2d5f would not start. |
| A new tenure sits out a whole minute, which is the earliest that a slot is announced | runtime-47, while B's clock is right | A clock that lags with the client. And every newcomer and every reboot loses five slots that promise 2 now owes. |
| B first asks its peers for evidence against the builder | runtime-47, if A passed the evidence on and such a peer answers | A ended before that, or B is cut off and still owes its verdict. |
| A key's verdicts go through one remote signer, or a lock | Two processes, and a pause beside a standby | The store that is lost or rolled back is then the signer's. While it is unreachable, promise 2 fails. |

So the argument holds, with a condition that the known issues leave out: no design closes these cases *and keeps promise 2*. Each design above narrows them, at the cost of missing verdicts in ordinary running.
