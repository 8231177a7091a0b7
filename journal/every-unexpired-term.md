# The contract keeps every unexpired term

## The problem

The contract took the roots of its newest term and of the one before. So each handover shut a term out, and the relay had to keep handovers behind roots: through failures of its gateway, through reorganisations, and against other relays.
It grew rules for holding, burial, a last look and a last call, and a second contract that made a handover conditional. [settlement-28](bugs/settlement-28.md), [-31](bugs/settlement-31.md), [-35](bugs/settlement-35.md), [-41](bugs/settlement-41.md), [-42](bugs/settlement-42.md), [-43](bugs/settlement-43.md) and [-45](bugs/settlement-45.md) came of those rules.
Two bugs could not be fixed in a relay at all. Anybody may send a handover, without knowing another gateway's puts ([settlement-9](bugs/settlement-9.md)). And a root that may yet turn up must either hold all later terms, or be lost ([settlement-40](bugs/settlement-40.md)).

## The options

| Option | Result |
|---|---|
| Two terms, and a careful relay | The design of 4bc85499. It has both bugs. |
| The last N terms, in a ring | It saves a new word for each handover. Any N can be overtaken, so the relay would keep every rule. |
| **Every term until its expiry** | Chosen. A handover stores the successor's first slot under the old term's ID. A certificate brings the rest of its term, as before. |

## What it costs

| Whole transaction, on `anvil`, with the vectors' terms (real) | Two terms | Every term |
|---|---|---|
| Deployment | 1,917,000 | 1,956,000 |
| A root of the newest term | 252,775 | 252,775 |
| A root of the term before | 257,024 | 255,149 |
| A root of an earlier term | refused | 255,149 |
| The first handover | 247,024 | 247,330 |
| Each later handover | 229,923 | 247,329 |
| A handover behind 15 roots that are not final | 375,524, by `eth_estimateGas` | 247,329 |

**Old signers count until their expiry.** Before, they counted until the expiry or the second handover, whichever came first. Over five sixths of a term's weight can forge the root of any slot of that term which has none, and most slots have none. They can do nothing in another term's slots, and cannot fork the line of terms.
Their stake is still bonded, since an expiry must come before it can leave. Against colluders who are fixed before the draw nothing changes, because each term was always open once. What grows is the time in which to corrupt known signers, which is [open-11](bugs/open-11.md).
With terms of a day and an expiry of three weeks it grows from 2 days to 21 (derived). The development chain's terms expire an hour after the second handover, so there it grows by that hour. The interface used to advise the latest possible expiry, and now states the trade.

## The relay

Its sources have 1,956 lines in place of 2,206, with the choice of a first term that [settlement-44](bugs/settlement-44.md) adds.

- **Which terms are open.** The first idea was to walk back by `previous` until a term has expired. That is wrong, since a chain may shorten its terms' validity, and an earlier term then outlives a later one. So the gateway lists the unexpired terms, and the contract gives its first term's number.
- **How often each is listed.** The term N before the newest is listed in every Nth round. A thousand terms then take 7.5 calls a round (derived).
- **The order.** The four latest roots go first, then those that expire soonest, and last those that have failed for 20 s. After a restart the relay reads the receipt of each put of every unexpired term: 151,200 calls with a put in every slot for three weeks (derived), in which time only the four latest are sure to be quick.
- **Released contracts.** A relay without the old rules would lose their roots after any outage of a term, and say nothing. So it refuses them, and the released relay goes on serving them. `newestTerm()` has a fifth word, which tells the two apart in one answer. A new getter would revert on an old contract, and a revert looks like a failing node.
