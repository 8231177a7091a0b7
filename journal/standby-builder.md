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
