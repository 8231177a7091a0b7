# Deleting the ground `silence`

**Problem.** With `silence = "trust"` a node that heard only colluders passed a withheld blob ([verdict-11](bugs/verdict-11.md)), and one lost batch cost a node its slot
([verdict-21](bugs/verdict-21.md)). About 8% of false deniers stopped every member. The mode had been [off by default](silence-off.md), but the strongest tests of safety still ran only in it, and CI played every scenario twice.

| Option | Gains | Costs |
|---|---|---|
| Keep it, with a warning | full blobs on links under about 150 Mbit/s while 60% keep quiet, and an "available" outside the committee then | a setting allows a wrong answer |
| Fix it | | no rule can tell the two worlds of verdict-11 apart on such a link |
| **Delete it** | no setting can fool a node. Six kinds of message, eight files and a downlink model go. | narrow links carry shorter blobs under attack |

The last commit with the mode is 4bc85499.

## What stays, and why

- **The ground's name, and a verdict's `noes` and `noes_allowed`,** because old logs have them. Nothing produces them.
- **The keys `silence = "ignore"` and `randomness_lead_s`** are still read, since the released example file has the first. `"trust"` is refused.
- **Every other datagram, the arcs of vouchers, and the shares of the error.** Half of the budget of 1e-9 is now spare. Spending it would shorten counts a little, and is a change of its own.
- **Answering polls until 7.8 s,** which was a witness's duty. A poller whose clock is behind still gains from it.

**A trusting network must turn silence off before it upgrades.** A released node that had it off answered pings with `Astray`, which kept a trusting peer from taking its quiet for consent. A new node cannot parse
a ping. So a trusting node among new ones would hear only colluders.

## Does the default behave as before?

We ran 4bc85499 and the new code with `--grid 32 --slots 2` (simulated, scaled down).

| Scenarios | `trace_hash` | Why |
|---|---|---|
| `calm`, `hostile-liar`, `hostile-turncoat`, `hostile-corrupt`, `victims`, `staked-victims` | the same | |
| `faults` | differs: 942,328 datagrams in slot 1 for 942,465, and the same p99 | A restarted node now remembers all its peers. Before, it left out those that it had met in the last 23 s, on whose silence it could not count. |
| `hostile-ruthless` | differs, with the same datagram counts and p99 | the adversary's bytes |
| `hostile-worst` | differs: p99 1,719 ms for 1,723 | the adversary |
| `hostile-flood` | differs: p99 2,076 ms for 2,098 | the adversary |

Adversaries had sent the deleted messages on default settings too, where they were only load. Dropping them would have made those attacks weaker, and the figures better for no reason. So `deny` and `last_word` send a `Greet`, which has the size of a `NotYet`, to
the same shares of the nodes. Floods and storms send polls, which unlike subscriptions must be answered. A flood keeps its rate in bytes, and so sends 4% fewer datagrams.

## The tests

The seeded histories modelled a window on a link, and took the count at once at the end. A count knows no time, so a link can only lose, repeat and reorder yeses. The new histories do that, and let the builder see the listener's order and serve those who then crash.
Seven planted bugs are each found within 4,000 histories.

In the stories of `fooled`, colluders had answered pings and no polls. Now they say "yes" to every poll.

**A wrong guess.** We first let the scripted honest holders of those stories answer every poll, as they had. Nodes outside the committee then passed. The script was wrong: it had honest members vouch for a blob that they had not counted, which had gone unseen while colluders gave no yeses.

**Another.** We expected `outlasting-denial` to need only its `--silence` dropped. On default settings its members streamed every blob through the denial, even on its narrow links (real processes, scaled down), so no builder fell back. With four bands a node's own columns
are half of a blob, so narrowing the link would hardly separate the two. The scenario key `links.drops_streams` now stands in for a narrow downlink, and 6 of 8 denied slots then carried data.
