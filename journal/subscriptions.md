# Silence by subscription

**Decision.** A listener subscribes to its witnesses once, and names its header. A witness that does not hold that header's columns then says so in every
window. This replaced [polls that draw a rival header](two-headers.md), whose last commit is b069479c, and most of [the timetable](the-timetable.md).

Figures are *simulated* at full scale on the built-in world, one slot and one seed, unless they say otherwise. Times are the committee's p99 in ms.
[Every run of the two sweeps](fourth-protocol-runs.txt) is listed.

## The problem

A builder can hush the deniers by giving them the columns of a second header. So a window needed enough polls to have *drawn* that header, and had to know
when each poll could have had its answer. That sum had been broken four times. It was also what we were slow by.

- **A fifth break.** The builder hands over the rival in mid-slot, while colluders' polls hold up its showing on a slow uplink, or while the victim's uplink stalls. That fooled 9 of 10
  members (real nodes among scripted peers). The check that found it also showed that no sum could be sound without counting noes for 400 ms longer.
- **The number.** We logged each member's window in `hostile-worst`. Its samples and the colluders' junk fill its downlink until about 2.4 s. Paths might
  have grown just then, so no earlier poll counted, and it passed 640 ms later. The rule said that a break does not start the window again, and the sum did.

## What we tried

| | `hostile-worst` | `crowded-liar`: committee, and all on time | The same with liars who never say "yes": all on time |
|---|---|---|---|
| Drawn polls | 3,063 | 3,328, 44% | not run |
| Their noes also show that the link works | 3,065 | not run | not run |
| Subscriptions, all sent early, for leases that begin later | 2,771 | **nobody on time** | not run |
| All sent late, with no delay. The others' at 2.75 s | 2,857 | 2,806, 74% | not run |
| The same, each batch waiting for the last | 2,751 | 2,925, 91% | **40%** |
| **Members' late, and the others' early** | 2,842 | 3,085 to 3,169, 92 to 96% | 99.7% |

The first row used measured round trips, and the third a third less junk in `worst`. Seeds differ between rows, and the last row's 2,842 is from before
the final schedule. The losers with subscriptions were working copies, and have no commit. That `worst` was a turncoat. The search has since found a stronger one: see [the worst mix](the-worst-mix.md).

Subscriptions won on safety and on rules before any of these figures. Whatever a denier holds, it has one duty, so the limit is one binomial tail. Shown headers and their signature checks went,
with the mixed Chernoff bound, both sums, and the assumption that clocks agree within 500 ms. A subscription's `delay_ms`, its lease, pings and batches came.

**Crowded hosts decided the schedule.** We counted one interface's datagrams in each 100 ms. It takes 4,500. Until 1.9 s about 3,000 come, and from 2.0 to 2.6 s over 5,000, which
are samples and yeses. The others' 500 subscriptions just fit into the first stretch, and the members' 5,000 only into the second. Slower polls, fewer pings and a later start for
most of the members' batches passed `crowded-liar` on some seeds. But the like took `deny-silent` to 3,526, where members give up at 3,550, and the committee comes first.

## What it costs

- **Loss counts twice,** since the subscription and the word must both arrive. At first 35% each way fooled a member, where about 60% had before (derived). So a witness whose columns are overdue still
  speaks to all its listeners, though no limit counts on it. Only a builder that signs two headers can now use 35%. Otherwise it takes 55% (a model of one listener).
- **A path that is 300 ms longer for honest peers just after a cut** fools a member. Both designs assume 140 ms, but the drawn polls happened to bear this.
- **`calm` sends 1,750 datagrams for 1,320,** because the others subscribe before they can know that the slot is healthy. `crowded-calm` takes 2,174 for 1,568.
- The others bear about four noes, so in `rough` 90% of them are on time, where all were. A builder at 10 Gbit/s against liars takes 2,295 for 1,762.
- A flood of 80 ms makes a witness speak to all its listeners for 4 s.

## What the independent checks broke

| Check | Break | The mend |
|---|---|---|
| Histories | A flood over most of a window, and a short detour in the rest | Unseen loss is taken from the whole window. |
| | Steady pings vouched for a batch that a 5 ms cut had taken. | Only the pings right behind it do. |
| | A restarted listener subscribed again, and witnesses ignore that. | It takes nothing from silence in that slot. |
| First | A witness ignored a flood that came before its duty. | Any flood counts. |
| Second | A subscription that waited in a flooded queue silenced a witness that had seen the flood. | It speaks to everybody. |
| | A step of the witnesses' clocks moved their leases. | A step counts as a flood. |
| Third | A step forward ended their duty, and a clock a minute ahead kept it from beginning. | Neither does. |
| | A lone listener's noes all came together, so one 85 ms cut took them. | A round has at least 40 turns. |
| | A listener whose clock and chain were both late dated its view too late. | It goes back 3 s further. |

**No check has yet found nothing.** None of these touched `counted`, and five were about clocks. The next design should run a slot on the monotonic clock from its
announcement. That would remove those mends and the listener's rule for a step.

## Wrong guesses

- We blamed the forged headers for the number. Any junk of that size did as well.
- We thought that the pieces left crowded interfaces idle, since columns came no later there. A third was spare, and the first schedule took more than that.
- We expected polling more members early to pass the others sooner. Each poll is a "yes" in the rush, and 150 in place of 120 lost 5 to 6% of the nodes.
- [Two deletions](deletions.md) that cost nothing alone cost `crowded-liar` its committee together with this, and came back.
