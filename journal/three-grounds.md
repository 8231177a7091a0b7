# A verdict on three grounds

*The grounds stand. How `silence` hears its witnesses has since [changed](subscriptions.md).*

**Decision.** Every "available" names what it rests on: the blob `held`, yeses `counted`, or `silence`. The last two are one crate,
`verdict`, which has no timers and sends nothing. This replaced [the second roll call](pushed-noes.md). Holding has
[its own entry](holding.md), as do [the timetable](the-timetable.md), [two headers](two-headers.md) and [the tests](testing-the-verdict.md).

Figures are simulated at full scale, one slot and one seed, unless they say otherwise.

## The problem

Five reviews in a row broke the roll call, each through a rule that had been added to win time or to stop the attack before. The
last needed no malice from the network at all.

| On f4c723d | Members fooled, of about 130 | Through which rule |
|---|---|---|
| A lossless stall of 300 ms | 124 | A second "not yet" within a lap was discarded, so that liars would not count in every window. After a stall, honest ones came too soon. |
| A full queue that drains | 112 | The same |
| Paths that grow by 150 ms | 21 | The shortest of 30 windows was 92 ms. |
| Junk at a port that the node does not read | 131, and 60 other nodes through them | None can stop it. But the others took a member's word without knowing that it rested on its link. |

So the fault was not any one rule. The verdict mixed evidence that needs no trust with evidence that needs the link to work, and then needed
rules to make the second kind fast.

## What replaced what

| Before | Now | Why it is enough |
|---|---|---|
| Every custodian went round all listeners, over a lap longer than the window. A liar could speak in every window, so repeats were discarded. | Fixed witnesses, by a secret lot. Each speaks once in a window. | An honest denier now counts in every window too, so repeating gains nothing, and nothing is discarded. |
| 30 lengths of window, gathered from pieces, within a lap or "nearly unbroken" | One window. The limit scales with the share of it for which the link worked. | A break costs margin, and not a new start. |
| A count in random order, against a bound on the deniers in the view | The bands take turns, and yeses are held against the colluders among all validators. | It passes with 38% against it at `colluders_max` = 0.34, where the old one failed at about 20%. |
| A member vouched to others once it had passed. | It vouches on `held` or `counted` only. | Nobody inherits its trust in its link. |
| Polls began, widened and backed off by estimates of the supply and of the committee's progress. | A timetable. The limit goes by the polls that were really sent. | Pacing can then cost time, and never safety. |

That is 12 rules for 25. We aimed for 15 tuning numbers in place of 33, and have 28: eleven in the bound and the measuring of a window, five
in each of the two timetables, six for pacing and the gauge's lag. Each of the two classes needs its own timetable, and we found no honest way
to merge more.

## A late announcement

A node cannot tell a chain that announces late from its own fast clock. The old listener waited for the later of the two, and so failed
`late-notice` (74% on time). If it goes by its clock alone, a fast one listens before any denier has begun.

Only its peers know which it is, so a denier now also answers a poll with "not yet", at any time. Until both references agree that witnesses
are speaking, a listener counts only on those answers, and has the lower limit that follows: about 35 noes in place of 250. `late-notice`
then passes at 2.9 to 3.0 s. The same rule lets a member pass early when the data is out early.

## What the independent checks broke

The first check attacked the design before any tuning. The arithmetic held. All four breaks were in assumptions, and it showed each against the crate's own
interface with a model of the link, as members fooled in 100 seeds.

| Break | Fooled | The mend |
|---|---|---|
| **The uplink alone stalls** for 400 to 600 ms, before witnesses speak unasked. Noes that answer polls dry up, while colluders go on with answers that they held back for 390 ms. | up to 100 | A window that rests on such noes counts them for a round trip longer. Doing that for every window cost 330 to 400 ms, so a window now rests on one kind of "no" or the other, and never on a mix. |
| **Polls take a detour** of 300 ms, within the assumed round trip. | 64 | The same |
| **Introductions under a late announcement.** The view was fixed when the node heard of the slot. By then colluders knew the bands, and could introduce the honest custodians of the held ones. That fooled the *count*, and so a node that ignores silence. | 20 of 20, if it knew a fifth of the honest | The count goes over all validators, and an unknown one is a turn without a "yes". That removed the view from its assumptions. Silence takes the view as of 8 s before the start. |
| **The clock steps forward** by 600 ms, which moves both references. | 100 | The runtime reports a step, and the node takes nothing from silence in that slot. |

It also found that with 256 validators the limit was about one "no", so that three slow nodes stopped every member. A bound that takes each choice of
bands apart is far better where there are few, and the limit is now the higher of the two.

[The million histories](testing-the-verdict.md) then found a fifth, in one of every 2,000: an uplink that stalls just as polling begins. Polls
counted from when they were sent, and colluders next door proved that they had left. They now also count from when they were seen to leave.

A search aimed at that corner found a sixth, in one of 18,000: junk takes the first answers, and a stall holds up the next. Each sum over the polls had been right for one
trouble. There is now one sum, in which each poll counts for the worse of its two dates, and none of two million aimed histories passes. That sum alone also credited answers from before the window,
which a later check thought unsafe if deniers get a rival header in mid-slot (derived; no history plays it). So the old sum within the window stays as a cap.

The second check found no fault in the counts, and three more in what silence takes for granted.

| Break | Fooled | The mend |
|---|---|---|
| **The chain announces a slot two numbers on, early.** MACs verify only within one slot of the latest, so honest noes were dropped, and colluders used the new number. | in a story | The node takes nothing from silence then. |
| **The randomness is public before its announcement is due,** as on any real chain, so introductions work again. | 100 of 100, if it knew 5% of the honest; none at 20% | An operator says how early, and the default is 4 s. |
| **The client times its announcements by the node's own clock,** as our documents advise. The two references are then one. | 100 of 100 with a clock 600 ms fast, and none at 450 ms | **None. It is now a stated assumption.** Only peers could say that a clock is fast, and a liar could then switch silence off. Using only polled noes would remove it, and with it nearly all tolerance of false deniers. |

It also shut a reader out of a blob that one node held, with 25 requests a second for other data. Held blobs now take turns in memory.

The third check again found nothing in the counts. It found two assumptions of silence that were not stated, and are now.

- **A flood in pulses** of 64 ms in every 74 never trips the gauge, and behind a queue of 5 or 10 ms it drops most noes. That fooled 10 of 10, and none from 15 ms on.
- **Clocks that are each within 250 ms** can be 500 ms apart, which fooled 5 to 10 of 10. The promises now ask for 100 ms, as `doctor` does.

It also found that a holder which restarts never handed its blob on, and that one with a thin view stopped too soon. Both are mended. One finding is open, and is only
derived: the peers in a `peers_file` count as witnesses without a hello, so a node that restarts on another port counts on peers that cannot reach it.

**No round has yet found nothing.** None has broken `counted` since it stopped depending on the view.

## Where it stands

[Every run](third-protocol-runs.txt) is listed. On three fresh seeds nobody was fooled in `stalled-link`, `drained-queue`, `detour` or `small-junk`. In `closed-port`, 86 to 100 members
were, by silence, and none of them confirmed. No other node was, and nobody with silence ignored.

The committee's p99 in `hostile-worst` is 3,068 to 3,126 ms, against 3.3 s before and a target of 2.9. It was 2,743 before the two mends of the polls' sum, and before `worst` learnt to
spend its quotas. Members have their samples by 2.4 s. The rest seems to be forged headers that arrive with the burst of samples, since the mixes without them take 2.8 s: the
gauge then reads full, and that part of the window is lost. More polls buy little (3,018 with two thirds more) and cost `crowded-liar` its committee. `worst` has had no full search, and
one mix of five that we tried by hand was worse, at 3,268 ms. Another took 3,421, but its forged headers fill the downlink, which `worst` may not.

## Wrong guesses

- We first let the limit rise smoothly from the polled noes' to the unasked ones', as the window slid past the timetable's start. It looked like one
  rule in place of two, and was the first break above.
- We took a count to be free of time because it reads no clock. Its *view* had a date.
- We wanted one stream of polls for both the count and the window. A window needs every denier to be as likely to be polled, and a count needs the bands to
  take turns, which favours the custodians of small bands. Two streams cost a member a few thousand small datagrams, and need no argument.
- We thought of passing on "at least half of the bands have more yeses than colluders could give", which needs a sixth of the polls. The builder simply serves
  63 bands, and needs luck in only one more.

## Left alone

- A "yes" could retract a witness's earlier "not yet". It would help only when colluders do not play the last word, so it does nothing for the worst case.
- The union over all choices of bands costs about a sixth more polls than the tightest bound that we could derive.
- Four breaks were about when a poll can have drawn its answer. [Gossip](two-headers.md) has no such rule, and deserves another look if there is a fifth.
