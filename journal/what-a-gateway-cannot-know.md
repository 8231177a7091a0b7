# Three things that a gateway cannot know by itself

[puts-4](bugs/puts-4.md), [puts-55](bugs/puts-55.md) and [open-5](bugs/open-5.md) each had a proof or an argument that nothing could be done. An independent check found that each test lay outside it. The bug files have the fixes and what is left. This has the options.
All of them lost by argument, and all results are simulated.

## The order across gateways

| Option | Why it lost |
|---|---|
| The builder holds a payload for a few slots by its own count | A builder that is new in each slot begins the count anew, so a hostile gateway could hold a payload for ever. |
| Holds lapse in every sixteenth slot, by the clock | It needs no state, and breaks an honest line one time in sixteen. |
| The builder takes the earlier puts first | A gateway could jump the queue by putting others' bytes at the end of its line. |
| The first gateway to offer the bytes owns their order | Uploads race, and a hostile gateway can be first at each new builder. |
| **The offer that is held says whether it can still wait** | Chosen. Only its own gateway can lengthen a hold, and an offer that does not say so is treated as before. |

A wrong guess: that the hold could go by a put's ID. Puts with no namespace are offered in their archive's own, so two gateways offer the same put under two IDs. It goes by the digest.

## Restores

What outside the two folders could remember an offer?

| Place | Why it does not do |
|---|---|
| Builders | They restart, leave and may lie. One that says "never offered" proves nothing. |
| The chain's decisions, and settlement's roots | They commit to a blob, and cannot be searched without it. |
| The host's memory | A reboot loses it, and a restore as a rule comes with one. |
| Sources | They do remember, and are now always waited for. |
| The other copy of the log | It does not remember the offer, but shows that something has gone back. That is the fix. |

To call the queue `unknown` after every long stop would close the rest. It lost because a queue must survive an outage.

The setback is one record for the whole log, and is compared with each put's stamp. So it outlasts the start that makes the copies agree, and a retry or a new window ends it for that put. A wide window for each put lost, since a put does not record the slot in which it came.

## 404s

| Option | Why it lost |
|---|---|
| A nonce for every 404 | It assumes nothing of other hosts, and gives one 404 in a slot where there are five a second. |
| The pace for good, and only an operator's way out | One early announcement would slow every 404 until somebody reads the log. It is what a follower has. |
| The pace fades at the rate of a clock's drift | It forgets a true lag of two slots within three days (derived, at 100 ppm). |
| Drop a reporter that a nonce has refuted | 404s would be quick again. It needs state for each host and a rule for its return, and the log names the host already. |
| **A nonce only when the inputs disagree** | Chosen. A healthy gateway never puts one, and one rule settles both a report and the pace. |

The seeded histories gave a wrong 404 in seed 8226 with the first build. Their gateways had one key for nonces, so two put the same one, and the second found it in an old slot. Real gateways draw that key at random, and each simulated one now has its own. It shows that a nonce must be unforeseeable.
