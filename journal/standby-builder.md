# A standby builder

**The problem.** A dead builder lost every one of its turns. A second process with its key was worse, since both published, and two headers are an offence.

| Option | Outcome |
|---|---|
| A heartbeat between the two | A standby cannot tell a dead primary from one that is cut off. It either signs a second header or never takes over. |
| A lock in a shared store | Safe, but a third system has to be up in every slot, and nodes and gateways still have to learn the new address. |
| The standby waits into the slot for a header | The primary may have signed one that it has yet to show, and a hostile slot has no time to spare. |
| **Only the process at the announced address signs** | Chosen. |

The chain already agrees on each slot's announcement, and never takes it back. That has the builder's address, which nodes greet and gateways offer to. So it is a lock that costs nothing, and it moves the traffic as well.
It is the default, because an option that is forgotten on the primary would end in a slashing. The price is an upgrade step for a builder behind a forward that it was not told of.

A process tests whether an address is local by the source that the kernel picks for it. A trial `bind` would pass for any address where `ip_nonlocal_bind` is set, as it often is on hosts that fail over.

**What a death costs.** The chain chooses when to fail over. The example does after one empty slot, so one turn is lost (`tests/real-chain-staked`). The first slot that names the standby has a blob, whether the primary is dead or alive
(`case/standby_builder`, real). A put that the primary had queued when it died was confirmed after 20.2 s, which is one slot more than otherwise (real, on loopback, with no other load). To lose no turn, the chain would have to hear from the builder just before each announcement. The development chain has no standbys.

## Under load

`tools/failover-load` runs the example chain with four validators, two builders, 12 s slots and blobs of 8 MiB, and stops one builder for good. These are p99 times until a put's 200, for puts
begun in each span of four slots. Each row is one run (*real*, on loopback, on a heavily loaded host). Every payload was read back.

| Load | The builder is | Before | Slots 1 to 4 | 5 to 8 | 9 to 12 | Turns lost | Puts refused |
|---|---|---|---|---|---|---|---|
| 40% | killed | 13.3 s | 26.2 s | 13.0 s | 13.0 s | 1 | 0 |
| 90% | killed | 14.0 s | 49.3 s | 37.1 s | 18.6 s | 1 | 0 |
| 90% | hung | 13.8 s | 49.8 s | 36.7 s | 20.3 s | 1 | 0 |
| 90% | killed, and has no standby | 13.7 s | 262 s | 225 s | 177 s | all | 1,364 of 3,688 |

At 90% one lost blob takes nine slots to make up (derived). The 40 s and 434 s that led to the standby were measured at 0cca2d5f with other clients, so the last row is the control.
