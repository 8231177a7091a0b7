# Fencing: peers name the one run that may act

**Problem.** The right to decide a slot was inferred from inodes, clocks and boot nodes. [We had argued](two-runs-of-a-key.md) that no design could do better, because a run that hears from nobody owes an "unavailable".
That premise was wrong. The brief gives a missing verdict the same meaning, and says "never" of a changed one. So a run that cannot rule out another now says nothing.

| Option | Outcome |
|---|---|
| The chain registers each tenure's ID | It closes partitions too. But every consensus client would have to change, each reboot would cost two or three slots, and a client of bb811bb2 would have no guard at all. |
| Boot nodes pair processes by number, and hear from them more often | Twins with different boot nodes stay hidden, and nothing covers a run that has ended. |
| Ask validators over discv5 | A node has the discovery records of only a few hundred random peers, so two runs would not ask the same ones. |
| Demand a majority of the peers that are asked | 60% could silence every member, against promise 4. |
| Demand that only for "unavailable" | It narrows partitions, but under the brief's own adversary no member would record a verdict on a withheld blob. |
| **Claim each slot at 16 fixed peers. One rival's claim stops a run, and so does total silence.** | Chosen. [The rules](../spec/claims.md). |

The earlier entry had rejected a claim for each slot as lying on the deadline's path. It does not: it is made at the announcement, and carries a keyed hash, not a signature.

Three wrong guesses were corrected on the way:

- *Any message from a peer shows that a run is not cut off.* A run that can receive but not send would then decide. It takes an answer.
- *A newcomer can claim at once.* A twin in a restart loop would then spoil most of the first process's slots. So it first asks, twice. With one question, a twin that had joined just before the first slot could still win it (real).
- *A run should end when it sees a senior's claim.* A peer could then end a lagging node with the claim of its dead predecessor. The senior must name the junior.

**What it gains.** It ends [keys-2](bugs/keys-2.md), [keys-3](bugs/keys-3.md), [open-6](bugs/open-6.md), [open-7](bugs/open-7.md), [open-8](bugs/open-8.md), [runtime-47](bugs/runtime-47.md) and all of
[runtime-21](bugs/runtime-21.md) but partitions. Discovery no longer looks for twins.

**What it does not.** It is not less code: about 550 lines replace 280. The tenure's rules stay, because registrars keep claims only in memory, and those of bb811bb2 keep none.
The simulator and the devnet start every run themselves, and their nodes do not claim.

**What it costs** (derived). Each node sends and answers 16 datagrams in a slot, about 3 kB. A node that is cut off from the announcement on has no verdict, where it had "unavailable". A builder that no validator answers publishes nothing.
Where over half of the registrars are silent, a node that restarts within a slot can record only 440 ms after its join. A process of bb811bb2 and a newer one do not notice each other, and older peers count claims as malformed datagrams.

**Since then** [the consensus client is the fence](fence.md). Claims remain for two clients with one key, nothing waits for them, and the simulator and the devnet run them.
