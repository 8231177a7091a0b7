# custody-1: a member votes `held` and dies, and the blob is gone

**Showed.** A builder gave its blob to one member, which voted "available" and lost its disk at the deadline. Honest custodians had none of the
columns (simulated, and real).

**Cause.** One disk is a ground for a vote, and the handover began only after the deadline.

**Open.** It is narrowed in two ways, and not closed.

- A member whose roll call has not passed now hands on as soon as it holds the blob. With 1,280 validators and a grid of 64, honest custodians then have 56
  columns by the deadline, of the 32 that they need. At full size they have 40 of 256, and 4 MiB are safe after 15 s in place of 18 (simulated, one
  member among scripted peers). At any size the member can still die as it votes, or be given the blob
  at the last moment: at 3.4 s, that left 28 of the 32.
- The example chain's quorum is more than the faulty third and any 5% of the validators together, so an honest voter outlives any such crash. The chain
  interface asks the same of every chain.

*Tried: hand on before the vote.* The member offered each band to four secretly drawn custodians, which is what 1e-9 takes at full size, and voted only when
all who accepted had been served. That ends the loss, since a member that is not done casts no vote. But it lets deniers stall the chain by accepting (all simulated):

| The slot | With the wait |
|---|---|
| The slot of 4 MiB of `deny-most-small`, as it is, scaled down to a grid of 64 | all members on time, 0.4 s later |
| The same at full scale, with one denier in eight made to accept every offer | **none of 144 members on time** |
| One member at full size, everybody accepts, 4 MiB | no vote; honest custodians have 28 of 256 columns |
| The same with 33 kB | no vote; 76 of 256 |

So it fits at no length. Every taker needs the manifest, and 512 of those are about 30 MB where the uplink carries 8 (derived). To wait only for short blobs
would close nothing even if they fitted, since the builder picks the length. To wait only until it is time to give up would close nothing either, since it picks the moment.

*What holds for any scheme,* also one that hands on while it downloads. Take an honest slot in which 35% serve the member, 60% deny and 5% are silent. It must vote.
It sees the same if the 35% collude with the builder, and the honest validators that stay up are any 35 of those 60 points.

- **If its link may fail towards the honest,** no scheme helps. Let all but the 35% be silent. It must still vote, and nothing that it sends arrives.
- **If its link works,** only what it has sent to honest nodes outlives it, and it cannot aim better than at the 60%. So it must send 60/35 of the blob before
  it votes: 7.2 MB for 4 MiB, or 2.3 s of its whole uplink, before any header, proof, manifest or margin for chance. From its first cell at about 1 s to its last
  moment at 3.55 s the uplink carries 8 MB, and must also carry its requests and its duties as a custodian. Proven pairs alone make it 9.4 MB (all derived).

The second is a bound on bytes for [takers that pass nothing on](custody-99.md), and no proof that nothing fits. A new kind of share that needs no manifest, with a fallback of about 1 MiB in place of 4, would
fit by these figures. It was not built: it gives up the promise that no denial stops 4 MiB. `holdable_bytes = 0` closes the loss today, and lets a few false
deniers stall the chain. It does nothing with one or two bands, which is under 256 validators, since a node's own columns are then the blob.

*Tried: whole copies before the vote,* as in [custody-29](custody-29.md), which need one manifest for each taker and not for each band. Against 60% who accept, 1e-9 takes 41 copies. By 3.55 s a member at full size had sent
none of 4 MiB, three of 1 MiB, and six of 262 kB or of 33 kB (simulated, one member among scripted peers that all accept). No blob is small enough, since a copy has a proven pair and spares for each of 256 columns.
So a wait for small blobs fits neither with bands nor with copies. Even a copy with no overhead would fit only up to about 190 kB (derived).

An independent check attacked the bounds by reading. They stand only if the link fails, or if 4 MiB must stay holdable. What is not ruled out is the new kind of share, with a weaker fallback.

*With streams* the same holds of a full blob, and more plainly. A member must vote in an honest slot in which 35% serve it and the rest keep quiet, and cannot tell that from a slot in which the 35% collude and it alone is served.
It cannot count on the other members either, since the builder need not serve them. By the second bound it would have to send 58 MB before it votes, which is 18 s of its uplink (derived). So no design closes this and keeps promise 4, and
[the promises](../../docs/guarantees.md#for-promise-1) state it as an assumption. What can be kept from it is everybody else: a member no longer vouches to other nodes because it holds the blob ([admitted-1](admitted-1.md)).
A member that has streamed begins its handover after the live slot, since two seconds of a minute change nothing.

*A word that the blob has been handed on* is built. It cannot rest on silence, since a flood of a few seconds loses honest custodians' acceptances, and the rounds then pass as if nobody needed the blob.
So once more custodians have accepted than can collude, the holder polls every validator, and counts as a roll call does, with 5% of the validators taken off the yeses. If that passes, it tells its client.
That trusts neither its link nor its clock. It takes yeses from about four validators in five (derived), so a fifth who keep quiet can keep the word from being said. No word could be said against 60% who keep quiet, since the honest 35% look like 35% who collude.
It is no stand-in for a quorum either, since a chain cannot tell it from a colluder's word.

The example's quorum stands only for votes that are `held` or confirmed. From 256 validators it also took `counted` ones, whose voters keep only their own bands, so [admitted-1](admitted-1.md) could lose a final blob.
It now holds those back too, and asks its node to confirm.

*Holders now share the work.* All used to send the bands in one order, so that many were hardly quicker than one. Each now has a secret order of its own, which needs no seats and gives colluders nothing to aim at.
With 40 holders and 60% who accept and keep nothing, honest custodians have a full blob 6.3 s into its slot, where they had it at 20.7 s (simulated, scaled down to a grid of 128, one run each).
A builder that serves fewer members still lengthens that: to a minute with one, or [longer under further attack](custody-3.md).

*Tried: members that have streamed begin at once.* In `crowded-liar` all 30 members were still on time (simulated, scaled down to a grid of 64). It was not kept. The builder picks the moment, so it gains under two seconds and closes nothing,
and at full size it would load the whole blob while the verdict waits for the same disk.

*Tried: demand a count beside `held`, where the honest alone make one.* That would close the loss at `colluders_max` = 0.34. But a member that lacks some addresses cannot count, so it breaks promise 4 once views differ. With 34% silent and 5% down
(simulated, a grid of 64, one seed), these shares of the honest members were on time. Without the rule, all were in every row.

| Validators | Each knows | Loss | With the rule |
|---|---|---|---|
| 256, 300, 1,000, or 500 with stakes | all | default | 100% |
| 300 | 90% | 3% | 100% |
| 1,000 | 75% | 3% | 99.7% |
| 256 | 75% | default | **86.5%** |
| 1,000 | 60% | default | **0.7%** |

To demand it only of a member whose view is full closes nothing, since colluders can leave a view.

## The proof that it is a limit

**Claim.** No design keeps promise 4, and also ensures that a blob outlives a member that says "available" of it and then loses its disk.

**Assumptions.**

1. Promise 4: with an honest builder, 60% malicious and 5% crashed, 99% of the honest members say "available" within 4 s. Malicious nodes may keep quiet, or act as honest ones would that have not been given the blob.
2. In another slot the builder may be malicious, and any 35% of the validators may collude with it. They can compute all that honest nodes with the blob would send.
3. A member learns nothing of who is honest but from its datagrams. Its disk may be destroyed as soon as its verdict is out. Colluders keep nothing.
4. The blob is `L` bytes that do not compress.
5. Either (a) the attacker may drop what the member sends, as promise 1 allows, or (b) the member's uplink carries fewer than `L` bytes in 4 s. At 25 Mbit/s that is 12.5 MB, and a full blob is 33.5 MB.

**Proof.** Take 35% of the validators, `S`, and a member `m` among them. Call the others `R`.

- In slot A the builder and `S` are honest. `R` is malicious or crashed, ignores whatever it gets from the builder and from `S` other than `m`, and otherwise acts as honest nodes would. With (a), it ignores `m` too. By 1, `m` says "available", for all but a hundredth of the choices of `m`.
- In slot B the builder and all of `S` but `m` collude, and `R` is honest but for the same crashes. The colluders send `m` what they sent in A, and send `R` nothing. With (a), the attacker drops what `m` sends to `R`.

The datagrams that reach `m` have the same distribution in both, so it says "available" in B too. Its disk is then destroyed. All that honest nodes know of the blob is what `m` has got through to `R`: nothing with (a), and fewer than `L` bytes with (b). So the blob is gone. B has only 35% colluding, and one crash more than A.

**What it does not cover.** With a link that cannot be attacked and a blob of under 12.5 MB, it proves nothing. The trials above found no scheme for those, and the bound of 60/35 leaves almost no room at 4 MiB. But a design for such blobs alone would not remove the assumption from the guarantees, since the builder picks the length.
Nor does it cover a chain with `colluders_max` under a half, where the honest alone outnumber the colluders, or a chain's quorum, which can and should contain many honest votes.

The older two marked tests have a working link and a short blob, so they show the loss, and not its necessity. `a_blob_outlives_a_member_that_only_colluders_can_reach` is slot B with (a).

**Test.** `forty_holders_hand_a_blob_on_within_its_slot`. `a_blob_outlives_a_member_that_votes_for_it_and_dies_at_the_deadline` now passes. `a_blob_of_four_mebibytes_outlives_a_member_that_votes_for_it_and_dies` and
`a_blob_outlives_a_member_that_dies_as_it_votes_for_it` are expected to fail.
`a_final_blob_has_a_holder_left_after_any_twentieth_of_the_validators_have_crashed` and `tests/real-chain-holders` show the quorum.
`a_blob_that_was_counted_is_in_a_block_only_once_it_is_confirmed` and `tests/real-chain-silence` show that a count is held back. The latter has four real nodes, whose grounds a proxy rewrites.
`crates/protocol/tests/custody/receipts.rs` shows the word, in virtual time only.

**Cost.** Members that hold a blob spend their idle uplink on it in the live slot, and may load it then. All 144 members are on time in the first slot of `deny-most-small`, with a p99 of
2,437 ms (simulated, full scale). The example's committee must have about three quarters of its validators. From 256 validators its members fetch every blob, so a full one is final about 8.5 s later at 50 Mbit/s (derived). The word takes up to eight polls of each validator for a blob that nearly all custodians lacked. With 60% colluding no quorum is both safe and attainable.

**Found by.** The review of 2bef8d9.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands in part:** for a blob that is longer than the member can upload before it votes, and for any blob if the member's link may be attacked. We found no design for those, and the figures are right.
Two assumptions were unstated. The member gets nothing of the blob before the slot starts, and its memory is lost with its disk.

`a_blob_outlives_a_member_that_only_colluders_can_reach` lies inside the proof. The two older marked tests, with a working link and at most 4 MiB, lie outside it. They remain a bug.
