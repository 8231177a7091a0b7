# Silence is a setting of the network, and is off

## The problem

By default a node said "available" of a withheld blob if it heard colluders and no honest peer ([verdict-11](bugs/verdict-11.md), [admitted-2](bugs/admitted-2.md)).
That trust did not even buy promise 4, since 8% of false deniers stopped a full blob ([verdict-14](bugs/verdict-14.md)). We had argued that neither has a fix. The argument holds only
for a downlink of under 67 Mbit/s, and the brief asks only for a modest uplink. Once members stream the blob, they need no silence.

## What to do with silence

| Option | Gains | Why not |
|---|---|---|
| Delete it | About 1,600 lines, and six messages | A chain on links of 25/50 then has no full blob under attack, and no node outside the committee has a ground. |
| Each operator chooses, and the default is off | No new parameter | Every node stays a witness for the few who trust it. A stream fills a member's downlink, and a witness with a full downlink speaks to all its listeners: 7,600 datagrams in a healthy slot (simulated). |
| Members ignore it, and the others trust it | 99.9% of the others are on time against `silent` | None is against `worst`, once streams take the uplinks (simulated, a prototype). The wrong answer also stays the default for 96% of the nodes. |
| **The network chooses, and the default is off** | No wrong answer by default, and no witness's traffic | It was chosen. Under attack, nodes outside the committee have no ground. |

That cost has no cure that we know. Of 400 members 140 are honest and up, which is fewer than may collude, so no count of them passes. The honest uplinks carry about 650 kB to each of 10,000 nodes in time (derived).
Those nodes say `unproven`, with `sampled` true. The reason replaces `roll_call_failed` and `denied`, which meant the same to a client. It has a new code in the log, so that an old record reads as it always did.

`Listening` had 22 fields, of counting and of silence. It is now a count and an optional `Subscriber`, and all of silence is in `roll_call/silence`. With silence trusted, `hostile-worst` and `victims` kept their trace hashes
through that change (scaled down, grid 64).

## A peer that has it off must not seem to consent

A listener takes a quiet witness for one that holds its columns, and 60% of colluders answer enough pings to show a working link. So to ignore subscriptions and pings would fool every node that still trusts silence, as all do during an upgrade.

| Option | Result |
|---|---|
| A flag in the hello, or a new refusal | The released version reads neither. |
| A new version of the protocol | Old nodes would abstain, but only once the consensus client names that version, and clients must work unchanged. |
| Go on saying "not yet" to subscribers | It is within the bound. But colluders could then draw 1 Mbit/s from every node ahead of all else (derived), and no code would be switched off. |
| Let the endpoint answer "astray", as for an unknown slot | That queue takes anybody's pings, and has a tenth of the uplink. 6,000 colluders can hold an answer up for over a second (derived), which is longer than a window. |
| **Answer "astray" in place of each pong** | It was chosen. It goes first, as a pong does, and only to the node's own listeners, within their budgets. |

The released listener already takes each stray for a denier that cannot be heard. If a share `x` of the honest nodes have silence off, it takes `3.2 x` off the time for which its link is seen to work, where `0.65 x` would
make up for the missing noes (derived, 10,000 validators). Strays are a sample, so that is a margin, and not within the 1e-9. It is thinnest when honest peers are 400 ms away and colluders next door, and the story plays that.

It was also tried on 256 real processes on one busy machine, with every "yes" dropped so that no count could pass, and an honest blob. Eight nodes of the released version listened, and 153 more of it answered every ping throughout.

| Of the other 95, with silence off | Verdicts of the eight, in three slots |
|---|---|
| none | 10 of the 12 that were given were `silence`, and all 8 in the last slot |
| 26 | 24 of 24 were `roll_call_failed`, with all samples and no noes |
| all | 19 of the 19 that were given were the same |

## The published downlink

A builder fell back to 4 MiB, which is what a plain download brings at 50 Mbit/s. It now falls back to what members stream, so the chain must say what downlink they have.

**The default is 50, and not the lab's 250.** The two mistakes differ. With too low a figure a builder still tries full blobs, and only its fallback is smaller than it need be. With too high a one the fallback fails too, and an attack stalls the chain.
Every validator that followed the released guide has 50.

**The size is not in proportion to the downlink.** 11 MiB at 50 Mbit/s would make a full blob at 145, where the prototype missed against `worst` (137 of 142, simulated). Runs of [the finished streams](streaming.md#narrow-links) then missed 11 MiB at 50 too. So it follows the line from 7 MiB at 50 to 32 MiB at 250.

**The uplinks limit it too.** With 5,000 validators at 25 Mbit/s they carry 16 MiB to 400 members (derived), and a fallback that went by the downlink alone would be a full blob. The builder knows the number of validators, and takes their
uplinks for 25 Mbit/s, or for the least that a node of that set accepts.

## A lead of the randomness has no default

`randomness_lead_s` was 4 by default, which is wrong for a chain that takes its randomness from an earlier epoch. Only silence rests on it, and a network must now ask for silence, so a node that trusts it refuses to start without that key.

## `eclipse` had passed by luck where silence is trusted

On ae9cecda the scenario fooled one victim under `--silence trust`, where it had fooled none. An independent check ran both programs. With either,
all nine victims passed the roll call on silence, which is the mode's stated weakness. Before, each had merely lacked 1 to 26 samples, and node 894 just one.
Asking more custodians (3881ca3e) probably brought that one; we did not bisect. A revert would only have hidden it again.

So the step was wrong, and is now marked to fail in just this way: one node, on `silence`, with every other check passing. The check noted that the
expected failure of `retrievable` could hide a false confirmation, so `an_eclipse_fools_its_victim_only_where_silence_is_trusted` now asserts that there is none.
On default settings the scenario is unchanged, and fools nobody.

## What fools a node that trusts silence

None of these fools a node on default settings, and a member that they fool does not confirm the blob. The figures are simulated at full scale, with downlinks of 50 Mbit/s, unless they say otherwise.

| Whoever can | Fools a node that trusts silence, because |
|---|---|
| keep all honest peers from it for a whole window, and let colluders through | it sees what it would see of an honest slot in which the same peers keep silent. A filter by sender does this. So does stopping most deniers at once, as a host that they share can, or filling all their links unseen before 2 s (350 Gbit/s, derived). |
| move most honest peers to new addresses in the minutes for which it is down | it takes over its last view, and a dead address answers no ping. Those peers count as down until they have greeted it again. |
| drop or delay honest datagrams on its path, and spare those of colluders | colluders alone make the link look sound. In a model of one member it takes a detour of over 300 ms, and less outside the committee. To drop them for 280 ms does it too. So did 55% loss each way, or with two headers 35% or the loss of 55 to 60% of its subscriptions, and on real processes detours of 350 and 600 ms fooled 8 of 10 members. Those were measured before members counted the noes from just before a window, which is no defence against loss. |
| move it to another address in mid-window without its router saying so, if all honest peers are far away | their "astray"s take a round trip to come, which is like a detour. |
| flood it in pulses that it cannot see, and time colluders' answers to the gaps | the pulses then take honest noes and few pongs (derived). |

## False denial

A node sees the same of an honest builder with 60% who falsely say "not yet" as of a withholding builder with 60% who say it truthfully. So no rule short of
downloading the blob is live in the first case and safe in the second. The table has the shares that we simulated, which are not the largest that pass.

| The blob | `colluders_max` | False deniers with whom the committee is on time | Scenario |
|---|---|---|---|
| up to 4 MiB | any | 60%, since members hold it | `deny-most-small` |
| full | 0.6 | 6% if the other colluders keep silent; 15% if everybody else says "yes", and none is down | `deny-silent`, `deny-some` |
| full | 0.34 | all 33%, by count | `deny-third` |

An honest node that has just come back from a partition, has restarted or has not heard of the slot counts like a false denier. Colluders can also hide from a
new node by never answering its hellos. That node cannot pass by silence, unless a `peers_file` vouches for their addresses.
