# The relay compares, and keeps no queue

The first relay was one queue that stopped at its first error and believed each answer. Nine bugs came of that, from [settlement-3](bugs/settlement-3.md) on.
Now each round reads the contract at one block, lists what the gateway has confirmed, and sends the difference.

Handovers no longer wait, and the contract has no "two terms", since it [keeps every unexpired term](every-unexpired-term.md). What follows on those is the design that lost.

| Question | Chosen | Rejected |
|---|---|---|
| Several roots in a block | Up to 48 nonces at once: 12 million gas, and eight times what slots of 2 s make (*derived*). | A `submitMany` saves 21,000 of 253,000 gas, and contracts that are deployed lack it. |
| Lagging nodes | Each read names its block by hash, so such a node fails, and the call is repeated. | By number, a node on another fork answers. |
| Reorganisations | The relay remembers the heads that it has read, and undoes what it saw after the last that is still on the chain. | To read each root again until it is final costs 7 calls a second with slots of 2 s (*derived*), and a handover may come between two reads. |
| Which roots the contract takes | Its two terms are read, the older from its storage. | Revert data: some nodes give none, and a lagging node gives the wrong kind. |
| When a handover goes | When the older roots are in. It [waits for one that fails](bugs/settlement-31.md), but goes with half of its time to spare, between a minute and two hours. | To wait until they are final would stop any chain whose terms are under 13 minutes. |
| Two relays | The loser of a race stands by for 30 to 60 s. Each looks at the pending block, and has its own order in a backlog. | A fixed leader needs a setting. The pending block alone is not served everywhere. |
| A library | `backon` for retries. | `alloy` would replace the 40 lines that encode a transaction. The rules for gaps, replacements and the limit on fees would still be ours. |

**Reorganisations.** An account's own transactions keep their order through a reorganisation. Another account's root must be final, or [have been in for a while](bugs/settlement-9.md), before a handover shuts its term out.
A deeper reorganisation could mine the two in the other order, so the handover's transaction reverts unless the roots that are not final are in.

The stories in `crates/relay/tests/stories` run the relay against a model of Ethereum, whose contract is the Rust `Checker`. `FIRST_SEED` chooses other seeds for the run of ten terms.
