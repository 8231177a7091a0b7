# Why a secret committee does not stop floods

**The question.** A flood of the honest members' downlinks [loses a slot](bugs/admitted-4.md), and the docs advised a chain to keep its committee secret until it votes. The chain interface refuses that.
Could members draw their seats by a VRF, and prove them without giving the flood its target in time? No. All figures here are derived, at full size, with 60% colluding and 5% crashed.

**A member must act unlike other nodes.** Colluders who keep quiet stop every count, so a member can vote only by holding the blob. It downloads 32 MiB where another node downloads about 1.

**That shows it at once.** It cannot tell honest custodians from colluders. Its first requests go to custodians of some 64 lanes, and all are honest or down with odds of 0.4^64, or 10^-25. A proof of its seat only adds certainty: the requests and their source are enough.

**The flood is faster than the download.** It needs the request's way to a colluder and the way back: one round trip, which is a few tenths of a second at most. The blob takes at least 1.07 s at 250 Mbit/s, and under attack members are done only after 2.7 to 3.5 s (simulated).
The attacker needs the same rate as before, for less time.

| Way to hide | Why it fails |
|---|---|
| Ask as late as possible | The download would have to end within a round trip. At 100 ms that takes 2.7 Gbit/s for each member. The 3,500 honest uplinks of 25 Mbit/s need 0.43 s to carry 140 copies, even if they serve no colluder. |
| Everybody downloads, as cover | Each honest uplink then carries a whole blob, which takes 10.7 s. |
| Some decoys download | In 2 s those uplinks carry 650 copies if they do nothing else. That raises the flood's price under five times, and takes the relaying with it. |
| Download through a relay | A relay colludes with odds of 0.6. An honest one becomes the target, and its uplink takes 10.7 s. |
| Let nodes vote on samples alone | Colluders can then fool chosen voters, which breaks the first promise. |

**Where a count passes** a member needs no blob, but it still polls hundreds of custodians that other nodes do not. For all to poll alike would take 25 times the polls, and colluders choose whether the count passes.

**What it would cost.** Quotas, the lottery for streams and the count of members by other nodes all go by the known committee.

So it was not built, and the advice is gone. What is left is a wider link, or a filter upstream.
