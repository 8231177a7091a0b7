# Sample requests are held, not retried

**Decision.** A custodian keeps a request until it has the cell. The gain over a well-tuned retry is
small; the reason is that there is nothing to tune.

## Options

Simulated, one slot, one seed. Committee p99 in ms. The time-outs are commit 932f88d, with
`LARKSPUR_RIVAL=retry=N`: a custodian ignores what it cannot answer yet.

| | `hostile-liar`, full scale | `hostile-liar`, grid 128 | `hostile-turncoat`, grid 128 | `calm`, grid 128 |
|---|---|---|---|---|
| **Held** | **2,526** | **2,440** | 2,324 | **1,046** |
| Retry every 100 ms | 2,561 | 2,515 | **2,309** | 1,088 |
| Retry every 250 ms | not run | 2,690 | 2,489 | not run |

We expected holding to win by a round trip. Against a 100 ms retry it is within noise, because the retries
start from the node's own estimate of when its band will be done, and that estimate is good.

## How many to ask

Asking all 78 custodians is quickest on paper, but in a healthy network it brings 5 MB of answers at once
(derived). So a node asks three at first, and more just before its own band is done, as many as the supply
of pieces calls for.

Our wrong guess was that the only cost of asking more is bytes. At grid 64, where downlinks are 21 Mbit/s,
the burst of answers filled the link for 200 ms. A roll call is not trusted while the link is full, so the
p99 went from 2,094 to 2,612 ms when we asked more eagerly. The burst is now limited to 55 ms of the
downlink, and with the roll call's own fix ([roll-call.md](roll-call.md)) that run takes 1,972 ms.

## Floods

A budget for each asker is not enough: 240 attackers in the committee, each within its budget, can queue
half a second of cells ahead of an honest member (derived). So everybody's first request is served before
anybody's second, and a sampler spreads its samples so that nearly all are first requests. Under
`hostile-flood` the committee is as fast as under `hostile-liar`. The other nodes are not protected, and 4%
of them are on time (simulated, full scale).
