# Tests that were replaced: an independent check

When a fault test fails we fix the system, and a test that is itself wrong must give way to one as strict. Somebody who made none of
the changes compared the tests at 4c003f4 with those after the roll call, the endpoint, the relays and the gateway had been rewritten.
They compared the names of all Rust tests (283 before, of which 55 are gone), the numbers and assertions in every test that kept its
name, the programs in `tests/`, and the history of `scenarios/`. The adversaries were checked by reading, and not by running old against new.

The 35 public scenarios are unchanged to the byte. The code that judges a run has only gained a check, `min_honest_share`.

## Weaker, and now restored

| Test | What had changed | Now |
|---|---|---|
| The default devnet | It had lost its audit, on four busy cores. | It is audited again, and passes. |
| The deniers in the emptiest bands (`roll_call_rule.rs`) | 300 draws and 6.0 deviations, where there were 4,000 and 6.1. | 4,000 and 6.1, over 100 networks and views. |
| `no_network_however_odd_...` | It had no successor. | 2,000 random sizes, views and shares of colluders. |
| `a_node_with_a_full_disk_...` | It looked only at what the node told members. | It looks at every "yes" about the node's columns. |
| `differing_views_dead_nodes_and_loss_...` | It ran 120 nodes and not 40. | It runs both. The 40 have one band, as a real network of that size has. |

## Looser, because the design changed

- A greedy sampler may get up to 70 cells and not 50, because a sample may now be rebuilt from its row.
- Only a fifth of the swarm's networks are large enough for a roll call, since a network of under 256 no longer has one.
- The fuzz target lets a node outside the committee pass on two members' word, because its fixture assumes no colluders. None of its
  seeds passes with a thin view, now that the fallback for small networks is gone.
- `tests/openapi` lets two new operations refuse input that fits their schema. No schema can state their rules.
- Colluders that delay themselves by asking in bulk no longer say "not yet", which would be false denial. Boasters no longer tell their
  mates "done", because that message is gone.
- The advice to 256 validators of whom 80% may collude is now 0.68, and no longer above 0.7. That follows from the
  [stricter window](pushed-noes.md#an-independent-check), and was changed by the checker, so nobody else has checked it.

## As strict, or stricter

- **The audit** asks for the same pairs with the same patience, and still fails if one is missing. Not waiting for stragglers changes only the order.
- **Tests of things that are gone** went with them: jams, allowances, beats, pairing, credentials, greetings that were answered, the limit on
  incitement, and the gateway's guess that a slot had no blob. What replaced each has tests of its own.
- **The pinned bytes** of messages, envelopes, signatures and commitments are in `spec/vectors`, which two implementations run.
- **Crowded hosts** must now be on time from slot 0 with no setting. **The rule's test** uses the real number of bands, at ten sizes and not four.
- **`tests/archive`** keeps its seed and its random damage, and now also damages every segment in four ways. The relay stories follow the
  new relay order, and one more shows that every custodian which an honest distributor asks does relay.
- **A late sync** is still 50 ms longer than the margin. The planted second verdict, the drowning scenarios, the flood, the hogs and the
  limits on puts are as hard as they were, or harder.
- Some tests that were new were reshaped before they settled, and have nothing earlier to be held to: `full-blob` has 8 nodes and audits
  its last slot, `real-chain` withholds by stopping the builder, and the costly datagrams of `operator-faults` run alone.

## Later changes, each checked by somebody who did not make it

Both were checked by reading.

- **`devnet --local-flood`** (2872a6f, d589393) is as strict for the builder, provided that the run prints that it sent 100% of the
  flood. Nothing fails if it sends less, so that line must be read. The junk has the same source, keys, times and total rate, and takes
  the same shaped downlink. It comes from an address that is not the attacker's proven one, as it did from the side port, so it
  draws the same challenges. None of it is lost on a path, and its senders share the builder's cores, which are both harder. It comes
  in bursts of a millisecond from four addresses and not thousands, and the builder keeps nothing by address. What it no longer
  tests is the builder's real interface. The shaper now reads 256 datagrams a round, and still offers each to the downlink at its time.
- **`a_gateway_that_invents_a_client_for_each_payload_still_gets_only_half`** (9360bf6) no longer requires that all 40 offers are
  queued, since one with over two blobs ahead of it is now refused by design. It still requires exactly four of the blob's eight
  places for the honest gateway, which fails if either side has too few queued. It is as strict about the share.

**Line G7b of the promise check** no longer counts a put that got no answer because its gateway was killed or lost power
while it waited. Its limit is unchanged, and it fails the same runs.

An independent check found that a first version, which counted only 503s, also let through a put with no answer from a *healthy* gateway,
and proposed the present one. On the records of four runs it drops 12 offences, all at a gateway that lost power or was wiped during
the put, and keeps the other 146.

## After the verdict became a crate: an independent check

Somebody who made none of the changes compared the tests at f4c723d with those at ef95347: the name and body of every Rust test (382
before, of which 19 are gone or renamed), the helpers that they stand on, `tests/`, the fuzz targets, the adversaries and `scenarios/`. It was all
done by reading, and nothing was run. Two scenarios were removed, and the others of f4c723d have only moved. The code that judges a
run has gained checks, and excuses a fooled node only where a scenario asks for `only_victims` or the new `only_by_silence`.

### Weaker

| Test | Commit | Why it changed | Verdict, and what would restore it |
|---|---|---|---|
| `no_network_or_view_however_odd_...` | 9077492 | The rule that it called is gone. | **No successor, for the second time.** It drew 2,000 sizes, views and shares of colluders. `bounds` and the histories have three shares, none above 60%, though `capacity` advises 72%. Draw as many premises, and require that `Limit::allowed` is below `deniers()`. |
| `nothing_passes_in_a_view_that_is_empty_...`, `nothing_passes_if_nearly_everybody_may_collude`, `a_view_that_may_hold_only_colluders_...` | 9077492 | The same. | **No direct successors.** Require no limit and no ground in `reach` for 0 to 9 known peers, for 95% and 100% colluding, and for 0% and 2% of the honest known. |
| `silence_can_pass_in_time_at_every_size_...` | 9077492 | The same. | **Five sizes up to 10,000, where there were 200 up to 40,000.** Require `reach(..).silence` for both classes at the old sizes. |
| `the_emptiest_bands_...` | a4229d0 | The same. | **400 draws, where there were 4,000.** It has 6.2 deviations and an exact sum beside it, so little is lost. Draw 4,000. |
| `a_million_hostile_datagrams_...` | d7ac636, 5681edc | Hellos replaced challenges. | **The traitor's hellos are dropped unread,** since they are addressed to the discard port. Its challenges were queued and answered. Give the victim its real address, and address them to that. |
| `a_mate_gets_only_so_many_pieces_...` | 0795378 | Mates outside the committee get 32 pieces and not 96. | **No test holds a member to its 96.** Pester with a mate that is a member too. |
| `damaged_copies_from_most_validators_...` | ba5ae4a | Grounds got names. | **It takes any ground.** The wide shape of four bands can hold its blob, which would hide a broken roll call. Set `holdable_bytes` to 0 for four bands, and refuse `Held` there. |
| `a_holder_is_quiet_until_it_is_flooded_...` | 9077492 | A holder speaks for one window after a full link. | Rightly changed, but **it no longer shows that a lasting flood keeps a holder speaking.** Give an overrun in each of three seconds, and require the header in each. |
| `colluders_can_fool_a_few_who_download_...`, `attack-download` | 1a6213c | `on_denial` is gone. | Obsolete, but **no test runs its successor,** `closed-port`, nor `stalled-link`, `detour`, `drained-queue` or `small-junk`. Only `./bench` does. Add them to `attacks.rs`. |

**All of these have since been restored, and each passed at its first run.**

- `crates/verdict/tests/extremes.rs` has the 2,000 premises, the views and shares in which nothing passes, and the 200 sizes.
  The trial of the emptiest bands draws 4,000 again (5c24864).
- The flood's hellos go to the victim's real address and name the traitor's own. The test now fails if none is answered.
- A member and another mate are each held to their cap. With four bands nobody may hold the blob, and `Held` is refused.
- A holder gets three overruns and must show its header after each. They are 600 ms apart and not a second, so that the quiet
  after them is also seen before the deadline.
- `attacks.rs` runs the five faults of the link at grid 32, `closed-port` under both settings of `silence`. So small a grid
  [hardly shows them](link-faults.md), so the evidence against them is still `./bench` at full scale.

### Looser, because the design changed

| Test | Commit | Why it changed | Verdict |
|---|---|---|---|
| `dripped_samples_neither_hasten_...` | d77ef2a | The sampler waits again, for a bounded time. | 250 ms and not 150. An unbounded wait still fails it. |
| `liars_do_not_come_between_...` | 5681edc | A relayed hello is dropped. | Two nodes need no longer meet through the liar alone. It now also requires that neither takes the liar's address. |
| `thin_view` | 7cd04b1, 028169a | A member may hold a small blob. | Only members, and only on `held`, are excepted. It is stricter about everybody else. |
| `mass_denial_...`, `deny-most` | 1a6213c | `on_denial` is gone. | A full blob need no longer pass under 60% denial with any setting. A small one must, under both settings of `silence`. |
| The advice to 256 validators | 9077492, 06fbe02 | The limit changed. | 0.72 and not 0.68. It pins a result, which no test holds to a bound: see the first row above. |

### As strict, or stricter

| Test | Commit | Why it changed | Verdict |
|---|---|---|---|
| The rest of `roll_call_rule.rs` | 9077492, a4229d0 | The rule was replaced. | Stricter: exact sums that must also be tight, seeded histories, and planted bugs. The way of passing on few bands is gone. |
| The forged column | 9077492 | Three sound bands of four rebuild the blob. | The old test forbade more than is promised. The new one forges the fewest bands that block a rebuild. |
| `a_victim_does_not_count_on_validators_...` | 06fbe02 | Every validator said "yes", so a count rightly passes. | Its two successors cover silence and the count, and one has a control. |
| `after_a_stall_the_loss_and_the_backlog_...` | 90b6f50 | It asserted a deadline in real time. | The old test was wrong. The same socket and load, and the socket must now be empty too. |
| The stories of the endpoint and the view | d7ac636 | Hellos replaced challenges. | The same limits and loads. One rule is reversed on purpose. |
| The stories' `holdable_bytes` and `Confirm::Never`, and the fuzzer's settings | 1a6213c | Holding would hide what they test. | They keep the old tests on the paths that they were written for. |
| `a_victim_that_was_expected_to_be_fooled_...` | 1a6213c | Its scenario is gone. | It still needs a fooled victim and no reader. |
| `blobs_that_everybody_has_lost_...` | 17e2e7e | Only a slot that had a blob can be lost. | The same assertion and timing. |
| The gateway's unit tests, `gateway_joins_first`, the promise check's host | c12f294, 2b11216, d2cfcf5 | The archive is a ledger. | The same facts, on a whole gateway. The workload is unchanged. |
| `hostile-worst` | edb4bac, 7251bfe | It drips and spends quotas, and no longer baits. | Harder when it changed. `attack-all-requests` still baits. |
| `moving-victims` | 7eaf11f | A node notices a move sooner. | Slot 1 has 160 ms and not 2 s, but nobody may be fooled in it. Slot 0 keeps the old delay and expectation. |
| `restart_within_a_slot`, the download's throughput | 028169a, e2277cb | Both were new. | The first now settles its race. The second has lower limits and two more adversaries. |
| Checks that moved, and expected texts | 04dd56d, f8e9931, 2047ce7, 4757b09, 69b7969 | Names and places changed. | Each still runs in `./test`. |

## The changes after that: a further independent check

Somebody who made none of them read the old and the new form of each test that changed up to 5ba3624. No test was run. The figures for `drawing` come
from a model of the window in Python, which gives the values that the tests expect for the first two rows below.

### Weaker

| Test | Commit | Why it changed | Verdict, and what would restore it |
|---|---|---|---|
| `polls_that_were_not_seen_to_leave_draw_nothing` | 0219952 | `drawing` now also counts the round trip before the window. | **The cut was moved 300 ms earlier, so that the expected 200 still holds.** With the cut where it was, inside the window, the new code gives 400, as for a sound link. Keep that case too, with its new figure and the reason why it is safe. |
| `polls_count_for_the_worst_round_trip`, `stalled_polls_count_only_...` | 0219952 | The same. | 40 and not 20, and 120 and not 100. **Both moved towards passing,** and only pin what the code gives. The old figures were careful, and were not shown to be wrong. |
| `the_deadline_holds_at_full_scale_against_liars` | f5f8d85 | Confirmations broke its bound on the bytes of rows. | The bound had become wrong, but the test now runs with `Confirm::Never`, so **its deadline and audit are no longer checked at full scale with the default settings.** Keep the default, and bound the bytes of nodes that do not confirm. |
| `missed_announcement` | 34cb240 | It read a metric between the writes of two records. | The old test was wrong. The new one waits for up to 2 s, which is **slightly looser.** Asking for the 404 first, and then reading the metric once, would need no wait. |

**The first row leaves a question of safety open.** With the uplink cut for a whole window, and colluders covering it with answers that they held back, `drawing`
was about 10 and is now 400. That is sound if a denier had its rival header when it was polled. It is also sound if the header comes later, and
the answer to the kept poll arrives. But suppose that deniers get a rival's columns during a short cut of the downlink, and the uplink stays cut. Their noes
then stop, their headers are lost, and polls that drew only "not yet" still count: `working` is 0.8 and `drawing` 320 in the model. **No history plays
this,** because a denier's standing never changes in one. It has not been shown to pass a withheld blob, nor not to.

### As strict, or stricter

| Test | Commit | Verdict |
|---|---|---|
| `bounds.rs`, for `roll_call_rule.rs` | a4229d0, 5c24864 | The old rule is gone. 4,000 draws at 6.2 deviations and not 6.1, in 55 sizes and views and not 50, with exact sums that must be tight. |
| The two histories that were ignored | 5c24864, 0219952 | Both run again, unchanged, and `tests/verdict-histories` plays a million of the aimed ones. |
| `restart_within_a_slot` | 85dbd9a | The old test forbade a pass that is right. Each of its checks remains in one of the two slots, and "none passes on silence" and "none votes" are new. |
| `skipped_slot_numbers`, `slow_syncs` | 34cb240, 5ba3624 | Each had a race in its set-up. No check, limit or fault has changed. |
| The fuzzer's fixture and `is_enough` | 3c7d5b4 | Stricter: ten yeses, where six or two members' were enough. |
| The fuzzer's node record | 75fcb0a | An entry with two ports is valid, so 6 bytes alone was wrong. The parser was fixed for the other lengths. |
| The restored tests | b6fca35, 37e53f8, 3890d1a, d47034e | Each does what the last check asked. The faults of the link have no control to show that a victim was in danger, so they still show only that the scenarios run. |

## Subscriptions and the deletions: a fourth independent check

Somebody who made none of the changes compared the tests at e659cebc with those at 0082c6dd: the name and body of every Rust test (581 before, of which
46 are gone or renamed), their helpers, `tests/`, `./test` and `scenarios/`. Where a test was weaker, its stricter form was run. All runs are *simulated*, except the flood.

### Weaker, and the system fails the stricter form

These stay as they are, and the page of limits admitted each at the time.

| Test | Commit | The stricter form | What it gives now |
|---|---|---|---|
| `a_victim_that_is_cut_off_is_not_fooled_by_answers_...` | 0082c6dd | After a cut, colluders are heard 300 ms before any honest peer. | **A withheld blob passes by silence.** That is outside the assumed 140 ms, but the drawn polls survived it. The new cut of ten cases does not cover it. |
| `a_burst_of_pages_...` | 0082c6dd | Every mate has the piece in 1,000 ms, and not 1,200. | 37 of 42 have it. |
| `three_denied_slots_in_four_...` | b0dbdeee | Full blobs return within seven slots, and not eight. | It takes eight with 7 builders. That is the price of the new policy. |
| `handing_on`: 8% loss, three other denied blobs, half of the columns | c07a5e4e | 90 s, as the author of the attacks asked. They allowed 300. | 115, 115 and 225 s. They are now held to 120, 120 and 240. The limits said 95 to 110 s and 3 minutes, and are corrected. |
| `handing_on`: a denied blob in every slot, and a network of one band | c07a5e4e | They were left out. | The first never ends. The second was not run again. |

### Weaker, and now restored

| Test | What had changed | Now |
|---|---|---|
| `the_deadline_holds_at_full_scale_against_liars` | It ran with confirmation off. | It has the default settings, and passes. The bound on rows has a run of its own, so CI spends 11 more minutes of processor time and 10 GB. |
| `handing_on`: a small blob left alone, and one other denied blob | They were left out. | Both run, and take 17 and 89 s. |
| `a_node_answers_one_poll_of_each_count_...` | Its code moved, and no test refused a poll that asks what the poller's class does not count. | A story in `budgets.rs`, for both classes. |
| `a_million_hostile_datagrams_...` | The traitor sent no polls any more, though a node still keeps them. | It sends both kinds, and the test passes (*real*). |

### Gone with the rule that they tested

- **Drawn polls, shown headers and the witnesses' timetable:** their tests in `verdict`, one planted bug and three stories. One witness with a rival header no longer
  refutes a slot, and counts as one no. Forged headers in pages are still tested in `endpoint.rs`.
- **Direct seeding, introductions, held-back requests, the members' place in a relay's line and their larger quota, and the test for a stopped flow.** The old form of
  `a_node_whose_flow_stops_...` fails, as it must. Two mates who both lack the other's address no longer meet, which the limits now say.
- **[Nine scenarios](a-smaller-lab.md),** three of which ran in CI. The mend that `attack-last-page` aimed at remains, and only a story guards it.

### As strict, or stricter

| Test | Verdict |
|---|---|
| `nor_when_cut_off_in_step_with_the_lap` (76251efe, also checked at the time) | Its control found no victim with samples on the scenario's own seed, so it showed nothing. That seed still runs with three more, nobody may be fooled on any, and the control must hold on one. |
| The two tests of `drawing` in e659cebc | They had their old inputs and figures back. They, and the one that expected 120 for 100, have since gone with `drawing`. |
| `missed_announcement` | The old test had a race, and 2 s is the strictest sound form. The cure proposed above is looser, since a get of an unknown payload itself waits for up to 24 s. |
| `bounds`, `extremes` and the rules of windows and witnesses | Exact sums that must now be tight, and 4,000 odd networks. A pinned limit rose from 300 to 309, which those sums cover. |
| The histories | 28% of unseen loss and not 30%, but 5% is now lost twice, so 65% are left and not 66.5%. Planted bugs: 17 for 11. A growing queue and a detour were moved from 450 to 50 ms, and pass at 450 too. |
| The stories of fast clocks | Nobody may be fooled at 500 ms any more. But their scripted witnesses no longer go by a clock, so the evidence is `witnesses.rs` and the histories. |
| The flooded witness, the budget of questions, the gateways' overload, the other tests of denial, the samples before the manifest | The same loads and limits, or tighter ones. |
| The rest | Only imports and places changed. `./test` still runs every suite. |

## After the review of 2bef8d9

This is an independent check, by somebody who made none of the changes. It compares the tests, scenarios and judges of 06417ed, which added a test for
each known bug, with those of dd79eff6. It was done by reading, and no test was run. Every test that was written to show a known bug still has its name.
Four of those are now marked as expected to fail: those of custody-1, verdict-11, verdict-14 and verdict-15.

| Test | Commit | Change | Judgement |
|---|---|---|---|
| The gateway's 10,000 histories | 57e58c08, 6c116552 | Three seeds in four have more faults. After a false decision, even a refused one, that archive may lose any put up to that slot, and publish any put twice. | **Weaker without need.** The excuses reach seeds that had none, and the first was added after a failure. Run every seed without the new faults too. Since then the excuses cover only the payloads of a slot whose false record was written ([gateway-34](bugs/gateway-34.md)). |
| `costly_datagrams` | b560fc7c | A slot is not timed if the machine held up the flood. | **Weaker without need.** The excuse is fair, but the test passes with no slot timed. CI should demand three. |
| `default-devnet` | b560fc7c | A put is repeated for 600 s. Lateness and a failed audit are excused under overload. The scenario is also simulated. | **Weaker without need.** A repeated put is excused on a quiet machine too. It should need the warning of overload. |
| `real_link`, the two honest cases | d4f40be3 | Any verdict passes if the process was held up. | **Weaker without need.** Stories hold the deadline, but only this has the real socket of verdict-13, and it can pass having shown nothing. CI should demand "available". |
| `nodes_that_restart_just_before_a_slot_...` | 1f236263 | Nodes with a log may now decide (runtime-7). | Rightly turned round, but **weaker without need.** One deciding node is enough, where 102 of 313 decide, and the wiped nodes are judged by a share with a tolerance. |
| `a_verdict_whose_sync_ends_after_the_deadline_...` | c21ea397 | It uses an "available", and a sync of 4 s. | **Weaker without need.** The old sync ended just 50 ms late. The new one does not pin that edge. |
| The storm's load and its test for a busy machine | 7fc36cb7, a901a7e3, a0d8b869 | The median wait leaves out zeros. `victims` has five rounds and not six. A node's audits come one at a time. Nodes are nicer, and colluders do not listen. | **The first two are weaker without need.** The others lighten the load, for reasons that are given. |
| `each_subscriber_is_owed_words_...` | 2a154f48 | Leases last until the duty ends (verdict-7). | The new end is forced. **Dropping the witness that lacks its columns was not.** |
| `keys_and_overload` | 0bfd2df8 | A refusal must have the right reason, and come before the next decision. | Stricter on the reason, and looser on time: up to 12 s and not 6. Forced by the rule against deadlines in real time. Only the refusal for overload is also timed in virtual time. |
| `slow_syncs`, and stories that awaited an "unavailable" vote | c21ea397, f02fb442 | They await the verdict. The simulator holds the deadline, at 400 ms and not 300. | Forced: "unavailable" is never signed. Real processes must also show one sync for a verdict. |
| Promise checks 3c and V13, `rolling_restart`, `a_builder_skips_...` | f02fb442, a901a7e3, fac3db28 | A node with its log may decide the open slot. A builder says which slot it will skip. | Forced by runtime-7 and runtime-25. A lost disk is still tested. |
| `a_listener_that_is_restarted_in_mid_slot_...` | 2a154f48 | It may subscribe again, and honest peers now reach it. | Weaker, forced by verdict-9. With only colluders heard it is now open to verdict-11, like any listener. |
| The rules of leases, windows, pings and views, two planted bugs, and the histories' schedule | 2a154f48, 3f32dc67, 6f76526c | Three tests of a lease's end are gone or turned round. Breaks are 140 and 130 ms, budgets count trains, and members' counts need wider views. | Forced by verdict-1, verdict-7 and admitted-1. Longer breaks are tested as cuts, three planted bugs replace the two, and the schedule's new rates are the node's. |
| The example chain's control, and the damaged blob | 496c51c7, 01536a50 | Six validators and not seven. The damage exceeds the parity. | Forced: the old set is refused, and small damage is mended. New tests show both. |
| Hostile peers, the punctual announcement, the lab's record of swapped columns | 18fdc532, dd79eff6, c617776b | Pings to one peer share a delay. The promised announcement does not wait behind decisions. A forged blob is read off its grid. | As strict. Each followed a failure, but the old set-up could pass no train, broke its own premise, or compared the wrong bytes. Seeds and assertions are the same. |
| The simulator's restarts | 5077c525 | A node gets its last view back, and not its first. | Closer to a real node, though that also needs the same address and a list under ten minutes old. |
| The lab's checks, `closed-port`, `moving-victims`, the faults of the link | 2d9938d3, 27f456e7, c0f00504, bc7f6f37 | No fooled node is excused, and every member that is up owes a verdict. Each fault has one victim. | Stricter. The deleted tests were of the excuses, and a control shows that the victim is in danger. |
| Tests that asserted a defect: pulses, saved-up answers, a later slot, mass denial, "absent", the stuck queue, false listings, the newcomer, three faults | 2a154f48, 3f32dc67, 01536a50, e4f57121, 9c24bc9e, 088f6068, c21ea397 | Each is turned round, or left to a test that is marked as expected to fail. | Stricter. |
| `handing_on`, `hung_disk`, `openapi`, the harness, the tests of proofs, and the storm's B2, B5, G3 and V10 | 01536a50, 75d43faa, b4467dcb, bf2b46c8, b0970923, 9367e980, a901a7e3, c21ea397 | 90 s for 120, and 10 s for 30. No 401 and no crash is allowed. There are more forgeries and fewer excuses. | Stricter. |
| The rest | | Names, types and imports changed, or cases were added. `./test quick` skips three more groups of stories. | As strict. `./test` still runs them all. |

### Restored after that check

| Test | Now |
|---|---|
| `nodes_that_restart_just_before_a_slot_...` | From 95 to 110 of the 313 restarted nodes must decide. None of the 16 wiped nodes may begin a verdict, and all others must. It passes (*simulated*). |
| `a_verdict_whose_sync_ends_after_the_deadline_...` | The sync ends 50 ms late again. A twin network shows when the verdict is handed in. It passes. |
| `each_subscriber_is_owed_words_...` | The witness that lacks its columns is back. It passes. |
| The storm | The median wait counts zeros, and `victims` has six rounds. It was linted, and not run again. |
| `default-devnet` | A repeated put needs the warning of overload. It was linted, and not run again. |

`slower_syncs` was replaced at the same time, since it asserted deadlines in real time with about 300 ms of slack. The simulator now holds every member to
the deadline with syncs of 0, 600 and 1,100 ms. Real members must time their disk in every slot and need one sync for a verdict, and within two minutes one
must begin a sync of 1.1 s in time. It passes, also under `stutter.py`. With the binaries of 2bef8d9 the simulation, the timing and the room for 1.1 s each fail.
The check above does not cover this replacement, and the next one does.

### A second independent check

Somebody who made none of the changes compared the tests of a8bad749 with those of 4e9c89c0. It was done by reading, and no test was run.
One test is weaker without need, and one no longer runs the default settings.

| Test | Commit | Change | Judgement |
|---|---|---|---|
| `slower_syncs` | 418bb5a5 | All three real members had to have a verdict by 4.02 s in each of five slots. Now the simulator holds the deadline, and one real member must begin one sync of 1.1 s in time, in any slot of two minutes. | **Weaker on real processes, and partly without need.** Deadlines belong in virtual time, and `slow_disk.rs` has the steps to 600 and 1,100 ms. The count of syncs and the timing in each slot are new. But no time is checked at 600 ms, and a daemon that left room in one slot of ten, or only after a slot's lag as in runtime-11, would pass. Demand room of every member in the first slot at each speed, unless the process was held up. |
| `thin_view` | d2cc23b4 | It sets `holdable_bytes = 0`, and no longer excepts members that hold the blob. | **Stricter on counts and silence, and narrower.** The old form had become wrong, since other nodes now hold short blobs (storm-2), and excepting them all would have left nobody to judge. Every node is now judged. But the default settings are no longer run in this view. A second fleet should show that they pass only by `held`, and stay at 206. |
| `restart_within_a_slot` | d2cc23b4 | A slot with no votes gives an empty list, and not a `KeyError`. | As strict. "Unavailable" is never signed, so a slot with no blob has no votes. Any vote there still fails it, and the last slot must have some. |
| The witness's duty: `rules/timetable.rs`, `rules/witness.rs` and `roll_call/witnesses.rs` | 78251b44 | The duty ends at 7.8 s and not 7, and `Astray`s begin at 7 s and not 6.2. | As strict. The system changed, because too few honest worlds passed, and that test's limit of 500 did not. Both edges are still pinned to the millisecond, the 800 ms between them remain, and a witness owes more words. The histories and their planted bugs are unchanged. The limit has little room, at 513. |
| `each_subscriber_is_owed_words_...` | 713824f8 | The witness that lacks its columns is back. | Stricter, as the first check asked. |
| `nodes_that_restart_just_before_a_slot_...` | 713824f8 | Nodes are judged one by one. | Stricter. The range of 95 to 110 pins what the code gives, and does not say which nodes should decide. |
| `a_verdict_whose_sync_ends_after_the_deadline_...` | 713824f8 | The sync ends about 50 ms late, and not seconds. | Stricter. The twin is a control, since it must vote. |
| `default-devnet` | 713824f8 | A repeated put needs the warning of overload. | Stricter. One warning at any time of the run excuses every repeat. |
| Three new marked tests, `fleet.py` and `upsets.py` | 591d4ac0, 4e9c89c0, d2cc23b4, 418bb5a5 | Tests of checks-2, admitted-8 and runtime-30, a fleet's settings, and notes of syncs. | Only additions. No test that passed has been marked, and the defaults are the same. |

The gateway's histories, `costly_datagrams` and `real_link` have not changed, so they are still weaker without need, as the first check found. Each of the gateway's seeds has since been given a run without the new faults.

A tester read the change of gateway-34's test (98232f5f). Its assertion is the same, and the old code still fails it, but it allows about two slots more.
It has since got its five slots back, and also demands the put's decision after one refusal.
A third independent check read the change of the lab's `sampled`, which now allows one draw in each life of a node, and not one in a slot. It found the old
check wrong, and the new one as strict within a life. Across a restart it does not compare the draws, so it would miss a node that drew the same cells again.

`slower_syncs` has since been made as strict as that check asked. In the first slot at each speed, every real member must begin its sync in time, unless its
threads were seen to be held up for 150 ms.

## Tenures, the steady clock and large payloads: an independent check

Somebody who made none of the changes compared the tests of f0442f60 with those of 8387eeb1. It was done by reading, and no test was run.
No scenario has changed, and no test that passed has been marked. Four names of Rust tests are gone, and each has a successor below.

### Weaker

| Test | Commit | Change | Judgement |
|---|---|---|---|
| `a_log_that_missed_the_announcement_...` | 1c6e6f2b | A log that missed the announcement and was back 7.9 s after it had to decide. That is now so only after a break of under 8 s. | **Weaker, forced by runtime-30.** The old test was not wrong: promise 2 asks for that verdict. The marked test of runtime-27 has only a reboot, and `a_long_break_does_not_let_it_decide` asserts the loss. Add a marked test that a log which was left 1 s before the announcement decides 7.9 s after it. |
| `a_wrong_clock_is_outvoted_...` | 27c03798 | A silent host's clock had to stop counting. Now it must only once another is heard. | **Weaker, forced by gateway-10,** since the old assertion allowed a wrong 404. A last clock that is far ahead now puts off every 404 until another host answers. No stricter form fits the fix. |
| `one_who_has_left_is_heard_...` | e7a7f34a | It sends an `Offer`, and not a `FetchPages`. | The old form asserted custody-38, and the new one is as strict for other messages. **But the new limit on reads has no test.** Add a `FetchPages` from the builder of another slot, who is in no set, and demand that it is refused. |

### As strict, or stricter

| Test | Commit | Judgement |
|---|---|---|
| `a_log_that_ends_with_the_slot_before_...`, `an_older_log_does_not_let_it_decide` | 1c6e6f2b | They asserted runtime-30 and runtime-27. The same four moments are tried, with both logs. Both sides of the 8 s are pinned, and `tenures.rs` adds the real log. |
| `nodes_that_restart_just_before_a_slot_...`, `only_the_very_file_...` | 1c6e6f2b | Stricter: all 313 must decide, and a copy is put in place under a run. The fake disk's fingerprint now goes by a file's identity and length, and not its bytes, so it misses damage as a real one does. The simulator's restart is no reboot, so the 313 say nothing of one. |
| `a_blob_that_was_given_to_one_member_...` | 51cc8e61 | It asserted a loss. The small blob must now survive, at the same times, and the full one is still the control. |
| `a_blob_outlives_a_member_that_votes_for_it_and_dies_at_the_deadline` | 51cc8e61, 5d9c6f76 | It has lost its mark, with the same network, time and 32 columns. Two harder tests are marked for what is left of custody-1. |
| The three tests of damaged and old blob files | 8673fcc0 | Offsets allow for the spare copy. One flipped bit in the manifest was custody-36, and a new test flips every byte outside the columns. |
| `nor_by_smaller_large_ones_...`, `a_false_record_does_not_keep_...` | 29fa8d1e, 52d2718a | Stricter: one slot for three, and two slots fewer with one more assertion. |
| The gateway's histories and `overload.rs` | 29fa8d1e, deee5989 | The seeds, loads and limits are the same. A new builder now has a new key, and 7,500 seeds also run without the further faults. |
| `a_witness_answers_as_on_duty_...` | 7ebefaef | It asserted verdict-20. The edge is still pinned to the millisecond, and the old rule fails it. |
| `slower_syncs`, the lab's `sampled` | 76d1a3f9, 6efde006 | Stricter, as earlier checks asked. The 150 ms that excuse a member add up over more than 5 s, so a busy machine will excuse many. One member must still be in time at each speed. |
| `nat_by_address`, `crowded_boot_table`, `flipped_labels`, and the marked tests of gateway-36 and runtime-30 | | They have lost their marks. The first has gained a dead boot node and a control, and the others keep their assertions. |
| The promise check | 924e645d, 250f534d | It has more plays, G13 covers a store that is down, and the stalls are longer. The second audit of a ready node excuses nothing. |
| `./test`, `tests/scenarios`, `tests/deploy`, `slow_gateway_clock` and the stories' fixtures | | The order, names and types changed, or checks were added. Everything still runs, and the real-time stage still waits for the others. |

### New tests that depend on a quiet machine

| Test | Why | What would help |
|---|---|---|
| `killed_in_a_late_sync` | It makes the sync hang 0.5 s before the start. If it is held up for about that long, "available" is recorded in time, and it fails. It also passes if no such sync began. | Play another slot if a verdict was told before the kill, and demand by `syncs_of` that a sync of the log began. |
| `restart_over_a_deadline` | It kills at 2.5 s a member that gives up at 3.55 s, and sooner on a slow disk. A kill that is a second late fails it. | Kill at 0.5 s. The break is still short. |
| `no_history_without_the_further_faults_breaks_a_promise` | It is in virtual time, but it fills every core in the real-time stage, beside the other 10,000 histories and the real nodes. | Run the histories in the second stage. |
| `reads_that_share_a_slow_link_...`, `a_read_gets_the_share_of_the_link_...` | They use real sockets in that same process. They have about three and six times the time that they need. | The same. |
| `clocks_put_right` | It plays again if it fails, so a fault that shows in half of the slots passes three times in four. | Play again only if a process was seen to be held up. |

## The wait of 6 s, and three steadier cases: an independent check

Somebody who made none of the changes read 91f1189c to 6b963499, and ran the operator cases on real processes. The Rust tests and `./test` were only read.

### Weaker

| Test | Commit | Change | Judgement |
|---|---|---|---|
| `a_short_break_lets_it_decide_...`, `a_member_whose_breaks_are_short_...` | e9c9a795 | A member had to decide after breaks of 7.9 and 7 s. Now these are 5.9 and 5 s. `a_long_break_does_not_let_it_decide` asserts the loss from 6 s. | **Weaker, and not forced.** The old tests were not wrong: promise 2 asks for those verdicts, and the system gave them. After real breaks of 6.3 to 7.2 s, 8387eeb1 decided 6 of 6 slots, and 6b963499 none. The new marked test has a break of 8.9 s, so no marked test shows this loss. |

### Were the changes of the system fixes?

| Bug | Judgement |
|---|---|
| [runtime-35](bugs/runtime-35.md) | **Fitted to `client_catches_up`.** It is safe, and its cost is recorded, but the cause remains: a newcomer whose clock jumps ahead still takes on a slot that ends before its wait does. With a slot that started 1, 1.5, 3 and 5 s after the jump, 8387eeb1 recorded only the last, and 6b963499 all but the first. So 2 s are gained for a jump just after a join, and 2 s are lost for every restart, which is far more common. With a steady clock the wait of 8 s missed no deadline. Better: go back to 8 s, let that test really wait after its join, and mark a test of the jump. |
| [runtime-36](bugs/runtime-36.md) | **Fitted to the test, and harmless.** The disk was bounded before, and the change only makes the seal's period divide the test's 64 slots. The test is unchanged, and still catches any growth. |

### As strict, or stricter

| Test | Commit | Judgement |
|---|---|---|
| `failover_with_a_step` | e9c9a795 | As strict. Its steps follow the shorter wait, and the hidden break is as far under the limit as before. Both forms fail on e7a7f34a with two verdicts, and pass on 6b963499. But no runner plays `forward`, so half of runtime-34 has no real test in CI. |
| `killed_in_a_late_sync` | 2f52ca6e | Stricter, since a sync of the log must have begun. It plays again only if none did, and never for a wrong verdict. It fails on e7a7f34a with "available", and passes on 6b963499. The hang is now 10 s and not 60, so a test that is held up for 3 s kills too late and proves nothing. Demand that the answer before the kill is 503. |
| `clocks_put_right` | 2f52ca6e | Stricter: it plays again only if a process was seen to be held up. It passed. |
| `restart_over_a_deadline` | 2f52ca6e | As strict. The assertions are the same, and the break is 1 s longer. It passed. |
| `./test` | 2f52ca6e | One filter selects the histories in the second stage and skips them in the last, so everything still runs once. |

### An attempt to break the shorter wait

It found nothing. These were real processes of 6b963499, with a scripted chain and no builder.

- **No key told two verdicts in 53 failovers and back.** The standby's clock stepped ahead, and the first host's went back by up to 20 s, at once or in steps from 0.5 ms.
  In 27 the standby recorded as its wait ended, and the first host was back within 0.1 s of that. On e7a7f34a the same script got two verdicts in 8 of 8.
- **Those who should decide did:** 22 of 22 members after breaks of 4.6 to 5.3 s, and 11 of 11 newcomers whose slot started 6.1 to 6.5 s after their join.
- In 16 of those failovers neither host recorded the slot. The standby's clock had jumped, which is what remains of runtime-35.

### What followed

The wait is 8 s again, and `resuming.rs`, `tenures.rs` and `failover_with_a_step` are back in their earlier forms. As that check advised, `client_catches_up` waits for 8 s after its join, and the jump has a marked test.
The forward step is a case of its own, and the sync in `killed_in_a_late_sync` hangs for 60 s again.

## The note, the margin for crashes and discovery's restarts: an independent check

Somebody who made none of the changes compared the tests, their support and the promise check at c5ff08ec with those at 532584b0. It was done by reading, and no test was run. No scenario has changed.

### Weaker, and now restored

| Test | What had changed | Now |
|---|---|---|
| `discovery_flood` | Its 40 s of flood had become bursts of 1 s. Between them discv5's queue drained, and that queue was [security-2](bugs/security-2.md). Answers to a session that had been replaced went uncounted. | The flood is unbroken, the bursts follow it, and every answer counts. |
| The promise check's consensus client | It always told its finality, so no play could show [gateway-47](bugs/gateway-47.md). | Every other client does without that call. |
| The two tests of gateway-14 | Their client made that call too, which hid [gateway-55](bugs/gateway-55.md). | As they were. |
| `borrowed_folder`, and a planted bug | A pause of 12.5 s had become one of 5.5 s, to fit a rule that [was undone](bugs/runtime-21.md). | As they were. |

### Still saying less

| Test | Judgement |
|---|---|
| The tests of `handing_on.rs` in which half of the columns pass | They are unchanged, but count columns at any honest node, so one member's copy now satisfies them. Only `custody/copies.rs` shows that the bands follow. [custody-29](bugs/custody-29.md) has a mark for the draws that miss 90 s, and none for the custodians' minutes. |
| `jump_after_the_join` | It awaited a verdict, and now demands that there is none. That verdict would be unsafe, so the old test was wrong. But the member still loses the slot, which is a case of [runtime-27](bugs/runtime-27.md). |
| The judge's K4 | The old form was wrong, since a read before the decision may give a rival blob. Such a read is now checked only by its length. |
| `the_largest_payload_waits_one_slot_at_most_...`, `nor_by_smaller_large_ones_...` | They are unchanged, and never advance the slot's start, so it is always that gateway's turn. At another phase it [waits longer](bugs/gateway-51.md). |

### As strict, or stricter

| Test | Judgement |
|---|---|
| `tests/support/scripted.py` | Its node sends a `Date`, as real ones do, and no assertion has changed. `unlisted_payload` and `dripped_table` get their 404s only with it. `undated_node` has the old node. |
| The verdict's histories, `reach.rs` and the two tests that lost their marks | They take the count with its margin, and the window with its look back, as a member does. Withheld blobs within the assumptions get no look back. The pinned views follow the margin, which is a cost. |
| `tenures.rs` | It damages the note where it cut the seal short, and adds rollbacks, so its seeds draw other histories. There are as many. |
| `a_blob_that_is_still_coming_...`, and one clause of the example chain's | Each asserted its bug, and now asserts the opposite in the same case. |
| The promise check's audit and `stores` | Stricter: only the custodian's own answers count, and the store goes down in every run. |

## The proof of a folder, and the time from peers: an independent check

Somebody who made none of the changes compared the tests and their support at 34745ddd with those at 5995db47. It was done by reading, except where a run is named. No test was removed, and no scenario has changed.

### Saying less

| Test | Judgement |
|---|---|
| `rows_that_prove_a_folder`, which is new | At first it demanded that two damaged rows and no sound one do not have a folder refused. That was wrong, since another chain's rows look the same and [were overwritten](bugs/runtime-43.md). That member now has only empty files, which asks less. The marked `unmarked_folder_with_a_damaged_row` keeps the wish, and `unmarked_folder_of_an_older_chain` demands the refusal. The checks of seven rows and of eight are unchanged. |
| `the_peers_that_are_left_tell_the_time_once_three_of_seven_have_gone` | It is still marked, with the same numbers. But they no longer say that seven had answered before, and `colluders_do_not_put_the_time_back_whoever_else_is_heard` demands the opposite of them. So it records a limit, and would not notice if a rule about earlier rounds came back. |
| `restart_without_boot`, which is new | It waits 120 s, where the script that found the bug waited 60. It still catches the bug, which does not end: it fails on 5995db47. But it would let a slow recovery pass, and the longer wait was not needed in our run: that script passed on 34745ddd after 26 s. |

### As strict, or stricter

| Test | Judgement |
|---|---|
| `unmarked_folders` and `unproven_verdicts` | They wait for eight rows, and not for three and two. The old forms were wrong: they demanded a proof that another key [passes by chance](bugs/runtime-39.md). No assertion has changed, and the longer limit is only for the rows to come. The stranger now has more rows to fail by, but `unproven_verdicts` still names it only one, and `folder_of_one_row` has the young folder. |
| `a_few_answers_do_not_speak_for_a_view` | The same answers for the same numbers. Seven of twelve are now refused whatever was heard before, which is stricter. |
| `nor_do_colluders_who_are_the_only_ones_asked` | It has lost its mark, and has 256 colluders in place of 48. It passes because so large a set [tells no time at all](bugs/security-16.md). The new test of sets of up to 100 also demands the right time once one honest peer is heard. |
| The tests of `resume.rs` | They pass the default retention, which their few slots do not reach, and assert the same. |
| The stories' fake disk | It takes the new request to bar a slot as the store does, and is unchanged where none is barred. Its bar cannot fail, so only the store's stories cover that. |
| The other tests that lost their marks | Nothing else in them has changed. `unmarked_folder_with_a_damaged_row` is as it was, and marked. |

## Silence off, 404s without clocks, one ration and the new runner: an independent check

Somebody who made none of the changes compared the tests, their support, the lab's checks, the promise check and the runner at c7532d72 with those at 0cca2d5f.
It was done by reading, and no test was run. Tests that are new were read only where they succeed an old one.

### Weaker than before

| Test | What is less | Judgement |
|---|---|---|
| `a_client_that_was_punctual_for_a_moment_prevents_a_wrong_404_...` | It is gone. A gateway whose clock and client are two slots behind, and all of whose reporters are too, denies a confirmed put. One punctual announcement used to prevent that, and `only_a_gateway_that_is_behind_together_with_...` now asserts the wrong 404. | **Weaker.** It demanded the opposite of [gateway-49](bugs/gateway-49.md) on the same inputs. It has since been [restored](how-far-the-chain-has-got.md#hosts-that-are-all-behind). The test of gateway-49 is weaker in time for that: for an hour a 404 may take as long as the lead. |
| The tests and cases of a late "available" | They demanded that no record says it. Now the record may, and only the event and the vote must be absent. | **Weaker, by [design](records-and-votes.md).** A client that reads `/verdicts` must go by `vote`. That no crash or backup changes a record is stricter than before. |
| The older tests of `lab`, `store`'s stories and `keeping`, `flood` and `real_link` | They are as they were, and so trust silence. Most no longer test the default, and nor do the new tests of [custody-53](bugs/custody-53.md). Of the older safety scenarios, none has a control by default that shows that its attack bites. | **A gap.** The default has every scenario, the swarm, `hostile`, the test of determinism and `streamed`. |
| The other protocol stories, the operator cases and the devnet's tests | They now run with silence off, and a devnet's default downlink is 250 Mbit/s, for 50. Only those that were seen to be about silence still trust it. | **A gap** the other way. Three had been missed (below), and there may be more. |
| `rough`, and any scenario that names narrow links | By default `available` is waived, and the run ends with `checks=safety-only` and status 0. Where no count is owed, nodes outside the committee need only samples and a verdict. | Meant, and printed. With silence trusted nothing is waived. |
| `a_wrong_clock_is_outvoted_...` | One named host that is far ahead now turns every Keccak 404 into a 503. | **Weaker,** and never a wrong answer. |
| `the_peers_that_are_left_tell_the_time_...` ([security-16](bugs/security-16.md)) | Its mark is gone, and four of seven still do not count. That is now asserted. | The old demand was unsafe. The limit is stated, and not fixed. |
| The tests of `admission` | Hogs may hold under 5 blobs, for 4, and 6 large puts are taken, for 4. | **Looser.** The total is the same, and `overload.rs` has its old limits. |
| `urgent_payloads_pass_...`, `a_slow_readers_answer_goes_on_...` | Urgency is tried with one payload for each client, and not eight. No reader changes its pace in mid-answer. | Slightly less. Their mechanisms are gone. |
| `ledger_origin`, `a_ledger_that_is_to_begin_in_the_future_...` | They get their 404 only once the unread slots are out of the hour. | The old forms demanded [gateway-70](bugs/gateway-70.md). |

### Weaker, and now restored

| Test | What had changed | Now |
|---|---|---|
| `slow_readers_at_any_pace_...` | At one pace it had 4 readers for 24, and allowed 64 makes for 10. That hid a return of [gateway-50](bugs/gateway-50.md): another key would have waited about two minutes (derived). | The gateway is fixed, and the test has its workload and its limits. |
| `a_witness_whose_clock_was_far_ahead_...` | With silence off nobody is a witness, so the only test of [clock-4](bugs/clock-4.md) could not fail. | It trusts silence. |
| `a_member_that_finds_its_peers_only_after_...`, `thin_view` | Their rules about silence no longer ran. | Both run in both modes. |
| Two marked tests of [admitted-1](bugs/admitted-1.md) | They lost their marks by moving to the default. Where silence is trusted the wrong answer remains, and had no test. | Each shows it as its control, and the known issues name it. |
| The judge's V17 | It excused `pending` for ever, after any fault. | Only for 30 s after a restart. No storm has run with this. |

### As strict, or stricter

| Test | Judgement |
|---|---|
| The runner | It finds every suite, program, case, scenario and mark that the old one did, and runs each once. Seeds and histories are as many. A missing tool fails in CI, and a step whose build failed counts as failed. A `must fail` mark looks only for its text, so it would hide a second failure in `deny-most` or `hostile-ruthless` where silence is trusted. |
| The runs that left `attacks.rs` | Each is a scenario's step, with the same grid, seed and debug assertions. |
| `tests/verdict-mutants` | Every mutant that the first pass misses meets all the old tests. |
| The scenarios | Older files have only gained comments. |
| The tests of verdict-11, verdict-14, admitted-2, clock-12 to 14, custody-53, runtime-43, 44 and 48, gateway-59 to 61 and admitted-13 | Each has the same attack or a harder one, and no mark. The first three pass only by default, and keep trust as their control. |
| The deleted tests of clocks, overdue marks and places | Their mechanisms are gone. Each fixed bug that named one of them still has a test. |

## Two steps that failed in the first whole runs

- **`attack-stall` on default settings.** Its builder gives honest custodians all pieces of the bands that it withholds, with one column of each spoilt. Under trust they refuse those bands, and the blob is lost.
  By default they stream the pieces, as the colluders do, so the 20 victims held the blob and `retrievable` passed (simulated). `none_available` is therefore wrong in that mode, which the file was not written for.
  It is marked to fail there with every standing check passed. Under trust it is unchanged. An independent check read both of these changes, and had this mark tightened.
- **`tests/outlasting-denial`** had one denied slot of eight accepted, on eight cores that it shared with two other large networks. That is the likely cause, and is not proven: it had passed there once, with six where it needs five (real).
  The runner had taken it for 3 s of CPU, since it counts only processes that are waited for. It now has cores of its own, and is otherwise unchanged.

## Two marks that pinned incidental counts

The marks of `attack-stall` and `eclipse` named a node, a header's hash and the number of cells checked, so any change of the protocol broke them. They are now patterns for whole lines.

| | Before | Now |
|---|---|---|
| Which checks fail, that no other does, and the cases that the scenario fixes | pinned | pinned |
| The ground of each "available" | pinned | pinned |
| Who says it | in `eclipse` node 894, and in `attack-stall` any 20 members | only victims, and every other honest node has recorded "unavailable" |
| How many victims say it | 1 of 9, and 20 of 20 | at least one |
| Cells checked by `no_wrong_bytes` | 8,713 in `attack-stall`, and any number in `eclipse` | at least one |

## A fallback that was shortened after it failed

An independent check read 8eb27bef, and ran nothing. **It is a fix of the system, and the test asks as much of the fallback as before.** The fix lowers a claim: the network carries no more than it did.

| Change | Judgement |
|---|---|
| `mid-4000-fallback`: `fill` from 0.44 to 0.31 | The blob is lighter, but the scenario is defined as the length that builders really fall back to. The test in `sizing` that ties the two is older than the fix (16486672), and is unchanged. So are the seed, the adversary, the crashes and the expectations. A full blob's miss stays open and marked, as [stake-2](bugs/stake-2.md). |
| Two expectations in `sizing`: 8 and 16 MiB to 6 and 11, and 16.1 to 11.3 | They are the old figures times 0.7, before rounding, and are still exact. The full blob among 10,000 is unchanged. |
| `must fail in trust` | Right, as for `hostile-ruthless`: false denial breaks that mode's assumption, and its fallback is 4.1 MiB (derived), where the file plays 9.9. So the file never tested that mode's fallback, and does not now. The mark looks only for its text, and would hide a second failure. |

What these tests do not show:

- **That the margin is enough, or needed.** The one run that passed at full scale also had other streams and another seed.
- **A return of the miss.** CI scales the scenario down, and the uplinks are then not the limit. Only the pinned figures guard the margin.
- **Sets just large enough for a full blob.** The margin ends where the formula reaches 32 MiB, so the fallback jumps there from 22.4 MiB, somewhere between 8,192 and 10,000 validators (derived).
  Such a set is given the formula's whole limit, which is what failed among 4,000. The entry on [full scale](chains-at-full-scale.md) has no run in that range.

## An independent check of five changes since 6d8dad2f

| Test | Judgement | Repair |
|---|---|---|
| The two marks above, and `tests/runner/marks.py` | As strict. Each pattern matches whole lines, so a second failure drops out of the line of passed checks, and breaks the mark. Only the number of victims is free, which neither scenario promises. | None. |
| `tests/history` | **Weaker.** The old liar spoilt payloads. The new one fails at the table, and a follower then prefers the honest source, so no check needed a false manifest or segment to be refused. | Two more followers each have one source, with true tables, which tells all five lies about manifests or about segments. They give only 503, and keep no segment (real). It hid no bug. |
| `withheld_batch_at_a_source` | Stricter: it has no mark, and also asks for a batch that was published. As before, a 404 or no answer for the withheld batch would have passed. Its false segment is never asked for. | It demands the 503. |
| `tests/openapi` at `/nitro` | **It checked nothing.** The devnet lacks that route, so every call got the 400 of an unknown path. `tests/nitro` does not hold answers against the document. | A gateway with that route is fuzzed. |

The exception for `/nitro` hid two gaps in the OpenAPI document, and no wrong answer. The document has no `get` for the WebSocket, and does not say that a malformed call gets status 200 with a JSON-RPC error. The test excuses just those two.

## The short line's test in `line_body.rs`

An independent check found the replacement stricter about paths and varied data, and **weaker in two ways**. It hid no bug.

| What it lost | A fault that it lets pass |
|---|---|
| Side 512 with 32 cells, the longest short line of the full grid | A wrong path for the cells from 256 on |
| That reading the first half keeps no more memory | `cell` pads the line for a zero cell |

`the_longest_short_line_of_the_full_grid_equals_a_whole_one` restores both, and fails on each of those faults (real).

One old assertion is gone with its behaviour: a line of zeros never kept parity. It now does after 128 worked-out cells, like any short line. That costs memory, and changes no answer.

## Three tests of the streams since 6d8dad2f

An independent check found that none hides a bug.

| Test | Judgement |
|---|---|
| `mates_that_bring_nothing_get_only_a_few_pieces_before_the_streams` | As strict (by reading). It has the same workload and still asserts exact counts. The 7 became 5 because `RELAYS_EARNED` [went from 4 to 2](the-end-of-a-stream.md#what-each-change-gained). A mate that brings nothing still gets 3. |
| `a_streamed_piece_of_a_strand_beyond_the_last_is_refused` | Stricter: it also asserts that the piece reached the check. It fails if the bound on strands is taken out of `Trees::verify`. |
| `a_crowded_host_puts_the_start_off_but_not_for_good` | Stricter in time, 0.7 s for 2.0, but **weaker in reach.** It asserted that a crowded member with a hopeless supply `is_due`, and now only that it `insists`. With that taken out of the condition in `Streams::consider`, no story of the streams failed. |

`a_crowded_member_whose_count_cannot_pass_begins_despite_the_queue` closes that gap, and fails on that fault.

One behaviour changed with the third test. Where the honest alone make a count, a crowded member with a hopeless supply begins at 2.9 s, and no longer at 2.0, as the specification says. Neither version tests that case.

## Four files that lost lines since 0cca2d5f, and later changes

An independent check read these. None hides a bug.

| Test | Judgement |
|---|---|
| `upset_link.rs` | As strict. Each assertion still names one reason, which is now `Unproven`. Its marked test of verdict-11 became `a_member_that_hears_no_honest_peer_is_not_fooled`, which passes by default and has a control that is fooled. |
| `late_available.py` | **One assertion went with its behaviour:** that a late "available" never shows in the node's history ([the decision](records-and-votes.md)). It now also asserts no event, no vote, and the same record after a restart and a restore. Like the old one, it does not assert that the late record is an "available". |
| `tests/known-bugs` | As strict. `Step.judge` fails a marked test that passes or lacks its text, and `tests/known-issues` has the three checks of the lists. In CI a lacking tool now fails too. |
| `tests/neon` | As strict. Only the compiler's download changed. |
| The two loops of 55d36c34 | As strict. Every assertion is kept, and polls that never end now fail the test. |
| Those from cdf84e4e to 29916564 | None lost an assertion, a seed or a limit. `tests/known-issues` reads the list from its new file. |

## The tests that changed from cdf84e4e to cf39c2fa

An independent check read every change. None hides a bug, and none eases a seed, a limit or a deadline.

| Test | Judgement |
|---|---|
| `the_fallback_is_smaller_where_few_uplinks_must_serve_the_committee` | As strict. For 5,000 validators and 100 seats it expects exactly 26 MiB, for 32, because 1dd3e784 keeps the 30% margin there. That is a more cautious promise, and is derived. A new case with 50 seats still demands the full blob, and the other three sizes are unchanged. |
| `rollup_guide.py` | Stricter: it compares the bytes of `get --slot`, and runs a durable put. **Two things left it with the guide's commands.** It verifies the proof of a put with a namespace, in place of one without, and it no longer runs the `openssl` line that makes an API key. `tests/history` and `proof_from_the_archive.py` also run `verify`. |
| `tests/settlement`, `tests/nitro` and `a_false_decision_can_be_undone_as_the_guide_says` | As strict. They read the same commands, settings and paths from new pages. |
| `the_defaults_are_those_that_the_documents_show` and `tests/known-issues` | As strict. Only the file that each reads changed. |
| `tests/openapi` | Stricter. Two checks that were off for `/nitro` are on, and its WebSocket route is fuzzed. |
| `unsafe_gateway_settings.py` | Stricter. It keeps every check, and adds calls through nginx. |
| The renamed tests | Their bodies and marks are unchanged. |

and `discovery.listen`, which has no default. It now expects `gateway.key` and no address, and still compares the whole file. The same check made this repair, so nobody else has judged it.

## The files that lost most lines since 0cca2d5f

An independent check compared each function of the first three rows with its successor by script, and read the other differences. It ran none of these tests. **No assertion was lost without a reason.**

| Test | Judgement |
|---|---|
| `stories/verdicts.rs` | The tests of tenures moved to `tenure.rs`, with the same bodies but for one new field. Ten tests of striking out a late "available" went [with that behaviour](records-and-votes.md), or now assert that the record stands. `no_backup_or_crash_in_a_sync_tells_another_verdict` succeeds the two that were marked, and tries every step. |
| `stories/blobs.rs` | As strict. Its two tests of a damaged blob are now in `reading_back.rs`, and ask a restarted node in place of the store. They keep both ways in which the blob becomes whole. |
| `resuming.rs` | As strict. Four tests were renamed, and one moved to `repeated_votes.rs`. |
| `fooled/world.rs` | As strict. `Setting` moved unchanged to `setting.rs`. Its nodes trust silence, as they did. |
| `simulator.rs` of the lab | No seed or limit changed. Determinism and the swarm run in both modes. **The older stories still run only with silence trusted,** which is the gap that is listed above. |
| `rules/count.rs` | Stricter. Three marked tests now pass by default, and each attack is still shown to work under trust. The room that a count has is tested by default only with 90% of yeses, and not with 85%. |
| `rollup_guide.py` | As judged above. It also no longer picks an accepted slot for the guide. |
| `attacks.rs`, `planted_bugs.rs`, `restored`, `misled.rs`, `margins.rs` and `keeping/holder.rs` | As strict. Each safety scenario that left `attacks.rs` keeps its control there. |
| `tests/verdict-mutants`, up to 74082ad9 | As strict. Its passes run no more tests than before, so a mutant can only survive more easily, and one that survives fails the step. |
| The gateway's histories, `tests/history`, `no_lab.rs` and `tests/runner-notices-failures`, from 752f4551 to 74082ad9 | They only gained cases, or were renamed. |
| `quota.rs`, with the ring of custodians | As strict. One story now takes its three working mates from just after the custodian, since a ring otherwise leaves no asker of the rank that it needs. Its assertions are unchanged. |
| `a_member_of_a_small_network_passes_although_one_batch_is_lost` and `twin_is_restarted` | Each lost its mark with a fix, and kept its limits. The first one's model now repeats a batch as the node does, and a new story shows that of the node. |
| The story of a late record in `hard_cases/ledger.rs` (1d5cbcee) | Its gateway now loads the false volume first, so that the story can fail. **It asks only a restarted gateway,** where it also asked the one that had been running. |

## The tests that changed from bb811bb2 to e546ebdb

An independent check read the changes that remove or alter a line of a test or its harness. It ran nothing, and its judgements are model-labelled. **Eight rows are loosened at e546ebdb.**

| Test | Judgement |
|---|---|
| `colluders_who_answer_late_leave_no_trace_in_later_slots` | **Loosened.** It passed, and is now marked, since counts under trust allow for crashes. Its author measured 98.9% on time, but the mark accepts any share outside the committee. An earlier assertion of 98%, with another message, would bound that. |
| `crowded_liar_keeps_its_own_expectations`, and `crowded-liar` under trust | **Loosened,** by a mark for the same reason. The first one's mark also hides missing samples. It should name only `honest_share`, as the scenario's does. |
| `the_margin_for_crashes_leaves_a_count_room_to_pass_at_every_size` | **Loosened** from 100 draws to 99 at 625 validators, as a cost of the same decision. |
| `no_backup_or_crash_in_a_sync_tells_another_verdict` and `whatever_is_told_of_a_late_or_failed_available_is_durable_and_lasts` | **Loosened.** Their timely half has an ample deadline, so neither fails each step of an "available" with one sync. Run the first with deadlines of 0, 1 and `AMPLE`, and with the second's 12 steps. |
| The gateway's histories | **Loosened.** `adopt_archives` takes the operator's step whenever a gateway calls its archive foreign, which hides one that disowns an intact archive. Take it only after the history has replaced the archive or the notes. |
| `overload.rs` | **Loosened.** Every load moved from a key to an address. Those with one client can keep their key. |
| `bad_checksums.py` | **Loosened.** It ignores any number of hellos and claims. Bound them by a count without the stranger. |
| `a_member_that_is_paused_has_a_verdict_unless_a_standby_could_have_had_one` | **Loosened.** It rightly forbids a verdict after 8 s. After 7.4 s it no longer checks that the node reports no restart. Compare that case with `DECIDES`. |
| The other tests of pauses, twins and a late "available" | As strict or stricter, under the rule that one verdict outranks a timely one. Lone nodes gained a peer. A story succeeds `feigned_twin.py`, whose exchange is gone. |
| The other tests of counts, `budgets.rs` and `planted_bugs.rs` | As strict. Trust now has the default's margin and three polls, and the pins are exact. |
| The lab's checks, the runner's marks, `tests/known-issues` and the test of `deny-most` | Stricter, or as strict. No miss is waived, and `sampled_share` keeps the old check where `honest_share` is marked or off. |
| The simulator's `turn.rs` | A sound correction, since the real loop polls at one reading of its clock. It favours busy senders, and its gain was not measured apart from the product's. |
| `hot_gets.rs` | Stricter: every get is served within 1 s. The count that it replaces had failed, with 5,159 for 5,180. |
| The tests of quotas, sources, damaged logs, archives, proxies, signers, the relay's expiry and the clients | As strict, for the behaviour that was decided. `damage.rs` now demands the repair of a single altered byte. Two distant sources take 10,040 ms for 10,000, with fewer requests. |

The documents now promise less, or assume more, in these places.

| Document | Change |
|---|---|
| `docs/guarantees.md` | A verdict needs a reachable peer, and no pause over about 7.5 s. A sole holder under attack needs ten minutes or more. One verdict for overlapping processes needs a common honest peer, in place of a shared boot node. |
| `docs/gateway.md` | A durable put may wait for another client's put of the same bytes. After a restore without `data_dir`, lost puts go unreported. |
| `contracts/README.md` | A handover waits only a bounded time for a root, and then shuts it out. A Nitro gateway needs `earlier`. A signer that leaves must run until its term has handed over. |
| `SECURITY.md` | The flood that needs a firewall takes only some thousands of connections a second. |

## The tests that changed from 34ee9f2f to 2bea7295

An independent check read the changes that remove or alter a line of a test or its harness, and also 2b66b7a0, c1a72885, a160ec6e and 34ee9f2f. Its judgements are model-labelled, and only the first row rests on a run. **Two rows are loosened at 2bea7295.**

| Test | Judgement |
|---|---|
| `paused_beside_a_standby` (34ee9f2f) | **Loosened** in timing. It announces the next slot 3 s after the waking, and no longer at once. The race that it avoids was a bug, runtime-60. That is fixed, so restore the old form. It passed 4 runs of 4 with the fix, and also without it. |
| `a_restarted_gateway_neither_denies_nor_publishes_twice_what_it_had_offered` | **Loosened** in timing. The denial 1 s after a restart was gateway-76's wrong 404, so it had to go. But the denial is now checked only three slots after the put. Check it as soon as the earlier offers' slots are decided. |
| `gateway-under-fire` and `real-chain-staked` | As strict in their checks, but they now run alone, and so under less load. The first still excuses a late verdict on an overloaded host, as in bb811bb2. Without that excuse its author saw it fail 2 runs of 4. |
| `default-devnet` and `release` | Stricter. They run alone, and overload excuses nothing. |
| The gateway's histories and its put model | Stricter. Disowning an intact archive now fails, though a single excuse lasts for the rest of a history. Other timings and crashes were added as further runs. |
| `get_after_anothers_repair`, and two set-ups in `identity.rs` | As strict. They remove new objects to reach the same state as before. No assertion changed. |
| `contradicted_ledger` | As strict for the ledger and the payloads. It ignores probes and all of the new `disputes/`, and does not check that a note is there. |
| `a_root_that_leaves_custody_uncertified_is_reported_lost_once_that_is_final` | As strict. The old form demanded the bug. Times and assertions are unchanged, and a new story demands that an outage of two hours loses no root. |
| The marked tests of settlement-25 and open-2 | As strict, for the behaviour that was decided. A vector and a real EVM show that the unprovable certificate is invalid. `tests/nitro` shows that no store returns before finality with `depth = "latest"`. A new mark has open-2's other half. The mock in `keyed.py` calls every certificate valid, so it shows nothing about that. |
| The store's tests of damage | As strict. Offsets follow the new trailer. Three tests cut it off first, so they now cover only files without one. `Unwritten` is as exact as `Missing` was. |
| `settlement_from_sources` and `settlement_ten_terms` | Stricter. They add a lying source, and verify every put on the contract. |
| The tests that lost the marks of runtime-43, runtime-59, verdict-45, checks-2, admitted-8, open-16, custody-23, custody-70 and custody-72 | Stricter, with the same limits. The removed assertion of 98% follows from that of 99%. The new test of 85% on rough links stands beside the marked one of 99%. |
| `silent_client` and `evm.py` | As strict. Their set-ups wait for the first slot, and for a receipt. |
| The fuzz fixture and `fuzz/src/wire.rs` | As strict. Eight colluders in place of nine let a count pass again, and streams keep nine. A datagram is still compared whole, with its slot's byte as a sender sets it. |
| The vector "no such reason", `Answer::Unsent`, the fake folder, and the harness's file modes and `http.plaintext` | As strict. Each follows a new value or a new refusal. |

`paused_beside_a_standby` has since got its old timing back, and the test of runtime-43 its mark.

## The tests that changed from 92e2c52c to 552815c4

An independent check read every change to an existing test. Its judgements are model-labelled, and only the first row rests on a run.

| Test | Judgement |
|---|---|
| `client_catches_up` | An excuse for a machine that holds the node up was judged looser, and has been taken out again. The case now runs alone, and also counts its syncs. |
| `crowded_table` and `crowded_boot_table` | **Narrower** in workload. The stranger has left the validators' /16, where `SECURITY.md` promises nothing, and where the old form failed 1 run in 60. That case now has no test ([open-15](bugs/open-15.md)). |
| `a_queue_is_read_from_an_archive_that_is_mounted_late` | **Loosened** before the restart, where it allows 503. The manual asks for that restart. Stricter after it. As the check asked, it now demands the 503, and that a new put is refused. |
| `slow_backfill` | As strict in its own demands. The wait that left its set-up had failed on a long 206, which is now [custody-97](bugs/custody-97.md). |
| `a_proof_is_sought_past_a_pointer_to_a_false_listing` | As strict, but it copies the route's steps, and so would pass if the route omitted one. |
| `an_offer_that_a_copy_has_just_missed_cuts_no_line` | As strict. Its set-up waits a slot longer, so that the copy has a stamp. The snapshot's form is marked. |
| The two tests of the collector's timer | The timer is gone. One test now asks a whole collector for a day, and settlement-40 is marked. |
| `builder_signs_twice`, `confirmation`, `long_packets_vanish`, `removed_lock`, `restart_within_a_slot`, `two_headers_in_a_slow_sync`, `compare_gas` and `damaged_archive` | As strict. They wait for conditions, and keep their bounds. |
| The relay's model of the chain, the gateway's `Shelf`, the set-up in `gateways.test.ts`, and the other tests that lost a mark | As strict. |

`restart_after_damage` failed once in CI, in its set-up. The node still had a band in memory, and rightly made the blob anew from that. With a read just before the damage, the old form failed three runs of three. The set-up now damages the files again until the damage lasts, and passed all three. Its demands are unchanged.

## Since 4bc85499: trusted silence, readiness and the proof checkers

An independent check read every change to an existing test. Its judgements are model-labelled, and rest on no run.

| Test | How its successor compares |
|---|---|
| Every scenario in the mode `trust` | **Weaker.** Each still runs on default settings, and those that had debug assertions in either mode have them now. But none runs on 50 Mbit/s downlinks unless it says so, and three floods no longer fill their links. |
| `eclipse`, `attack-stall`, and the scenarios that had to fail in `trust` | As strict. Their expectations on default settings are unchanged. |
| The lab's `attacks`, `restored`, `simulator` and `planted_bugs`, in general | Same demands, now on default settings and 250 Mbit/s. Stricter for streams, and weaker for narrow downlinks. |
| `crowded_liar_keeps_its_own_expectations`, `nodes_on_crowded_hosts_are_on_time_...` | **Weaker.** Their racks take 30,000 and 25,000 packets a second, for 25,000 and 20,000. The marked twin may now also miss members. |
| `most_other_nodes_are_on_time_on_rough_links` | **Weaker.** Its successor demands 99% of samples, and no verdict. The marked twin lost its colluders. |
| `a_partition_that_heals_...`, `colluders_who_answer_late_...` | **Weaker** for other nodes, which must be on time only against a third, and else have their samples. As strict for members. |
| `false_denial_stops_a_full_blob_where_silence_is_trusted`, the trusting twins of the swarm and of determinism, `a_network_that_trusts_silence_has_no_streams`, `thin_view_trusting_silence` | Gone with the feature. Their default twins are unchanged. |
| `an_eclipse_fools_its_victim_only_...`, `narrow_links_excuse_no_miss`, the planted bugs of `confirmed` and `grounded` | As strict. |
| `verdict`'s `rules/{limit,pings,window,witness,timetable,listener}`, and the window's parts of `bounds`, `reach` and `timing` | As strict. They tested deleted code, and what they said of findings, classes and premises has moved. The count's bounds are unchanged. |
| `verdict/extremes` | As strict, for the count. |
| `verdict/histories` | Stricter for the count, which has seven planted bugs of its own and honest controls. The link's model went with the window. |
| `before_the_lease`, `home_link`, `fooled/silence_off` | As strict. Their worst case is that no honest peer is heard, which `a_member_that_hears_no_honest_peer_is_not_fooled` plays. |
| `fooled::*` | Stricter, since colluders now say "yes" to every poll. The milder twins are gone, and two stories show that a listener can pass. |
| `roll_call/{witnesses,outsiders,silence_off,saved_up,misled}` | As strict, in `answering`, `classes`, `restored` and `misled`. |
| `after_an_upset`, `honest_slots`, `upset_link`'s two passing stories, the bursts of `fooled::links`, `real_link`'s honest cases | **Weaker.** All peers answer, where 60% kept silent. No story has both an upset and a stream. |
| `a_member_whose_view_is_too_thin_...` | As strict, in a view that is too thin on default settings. |
| `available_is_not_written_late_...`, `clock_steps`' witness, `budgets`, `mischief`, `addresses`, `stakes`, `custody/vouching` | As strict, less the deleted messages. |
| `store/hostile`, the node's `flood` | As strict. All 24 seeds now play what remains. |
| `settling::assert_stay_ready`, the judge of `store/histories` | **Weaker** for getting ready, since unsure slots are ignored. The judge's "is ready without" is stricter. |
| `replace_disks`, `five_new_disks_...`, `new_disks_wait_for_...`, `rebuild_from_rows` | As strict for the manual's condition of 200 and no unsure slot. **Weaker** for 200 alone, which no longer covers rejected blobs. |
| The tests of custody-3, -78, -89, -90, -96, -97 and open-27 | Stricter, since they must now pass. Those of custody-89 and -90 allow unsure slots, and open-27's runs 1.5 s longer. |
| `repairs::message`, `a_node_whose_repair_is_starved_...`, `ask_beside_always`, the first format's blob and drafts | As strict. |
| `slow_backfill` | Stricter. It waits for readiness again. |
| `votes_only_forgery` | Stricter, as `majority_forgery`: it must pass, and has a genuine control. |
| `ground_randomness` | Stricter for a majority. **Weaker** for ground randomness, which the header now refuses too. The vectors guard that. |
| `archive`, `overwritten_votes`, `second-implementation`, the proof vectors | As strict or stricter. They give the header, and "none was accepted" is refused. |
| `proof_from_the_archive` | **Weaker.** Nothing checks the proof that lacks its table. |
| `newer_node`, `released_client` | The parts about old programs went with them. The rest is as strict. |
| `network_settings`, `bad_checksums`, `dead_neighbours`, `restart_within_a_slot`, `thin_view`, `real-chain-escrow` | As strict. `bad_checksums` also demands no overrun. |
| `restarted_among_silent` | As strict for members, which must hold the blob. It no longer judges the node outside the committee, but for its view. |
| `outlasting-denial` | As strict for the fallback, which the lab now forces by dropping streams. |
| `tests/runner`, `runner-notices-failures`, `every-scenario` | As strict, less the modes. |
| `known-issues` | **Weaker,** on purpose: the README must name only the wrong answers. It also checks limits. |

After that check, the three floods fill their links again: two scenarios name 50 Mbit/s, and `attack-short-floods` sends five times as much. `proof_from_the_archive` demands that the refusal names the true place.
The crowded hosts stay easier. On default settings the old rates fail, as they did before, and that is the marked [verdict-15](bugs/verdict-15.md).

## Since 4bc85499: the fence and the verdict log

A tester read these, and ran the ones that it restored. The judgements are model-labelled.

| Test | As strict, stricter or weaker, and why |
|---|---|
| `borrowed_folder` | As strict: it was byte for byte the text before 39aa47e5 (12.5 s pause). Its wait is now for the metric `latest_slot`, since `status` answers before the machine has the slot and a pause in between gives no verdict. Pause and demands are the same. Nobody else has checked that wait. |
| `killed_before_the_deadline`, `killed_in_a_late_sync` | Stricter than 4bc85499: byte for byte the text before 1f86f081, and the record is demanded. |
| `lagging_client` | Was **weaker**: the client kept its record. **Restored**; it failed (runtime-70), and passes now. |
| `lost_log_far_behind`, `own_boot_record_and_lost_log`, `three_faults`, `builder_signs_twice`, `failover_with_a_*step`, `restarts.rs` | Same demands (`restarts.rs` stricter: all three faults), but **weaker** in history: the client keeps its record. A lost record with a client that lags and a clock that is slow too is stopped only by claims. By design. |
| `one_key_twice` | As strict with one client, and demands a verdict of the second. **Weaker** with two (`one_key_two_clients`, the limit), by design. |
| `paused_beside_a_standby`, `failover_and_back`, `jump_after_the_join`, `superseded_log` | Stricter: a verdict is demanded. The first has the same change of wait as `borrowed_folder`. |
| `late_available`, `tests/chain-interface` | As strict for the new contract: no `available` and no vote, and the control's vote is demanded. |
| `client_catches_up` | Stricter: no 8 s wait. Its client is dated 420 s back like its node, so that the missed slots are still given to it. |
| `rolling_restart`, `note_that_fails_later`, `another_chain`, `two_headers_in_a_slow_sync`, `power_cut`, `slow_syncs`, `thin_view`, `network_key_replaced`, `changed_timing`, `long_joins`, `smaller_set_*`, `unmarked_folder_*` | As strict: new names, fields and calls. |
| `released_client` | **Deleted**. Its client is now refused by design; `fenced_restarts` checks the 400. |
| `slow_backfill` | Stricter: it waits for readiness again. |
| `store/tenures` -> `failovers` | Stricter for safety (lag and skew of 20 s together, with a control) and after long breaks. Slightly **weaker** beside a standby: a pause under 7.5 s across the announcement no longer owes the first process a verdict. |
| `stories/tenure.rs` -> `seal.rs` | Lost the log that is replaced under a running node: **restored**. **Weaker**, not restored: kills start at step 1, not 0 (needs another design), and no unreadable log. |
| `verdicts.rs` | As strict, but for the tests of two syncs. The log no longer refuses a forgotten or damaged slot by itself (**weaker**); the seal is asserted instead. The size bound is 9% looser. |
| `resuming.rs`, `repeated_votes.rs` | Stricter for liveness. As strict for safety only together with `api/fence.rs`'s test, since `is_ours` is now an input. |
| `resuming/claims.rs`, `claims/builders.rs` | **Weaker** with two clients, (cut off, no registrar found, three slots behind, a builder that signs before the start). Not restorable without waiting. |
| `clock_steps::no_step_before_the_join…`, `runtime::a_step_back_while…` | Gone with the tenure; no rule reads a break's length. |
| `readiness.rs` | As strict for the ground that remains. The thin view is now 10%, not 50%, since `held` is reachable at 50%. |
| `simulator::a_node_that_loses_power_as_it_votes…` | As strict: 13 distinct votes, and only an identical repeat after `restart` is allowed. |
| promise check V13 | As strict for the fence: it excuses only slots that were given to that life. |
| `repairing::rebuild_from_rows`, `Backlog` literals | As strict on loss; **weaker** for `/health` alone, by design. |
| `repairs/histories::replace_disks`, `new_disks_*`, `five_new_disks_…` | As strict for the manual's new condition (200 and no unsure slot). **Weaker** for 200 alone on rejected blobs, by design. Four marked tests now pass. |
| `settling::assert_stay_ready` | As strict for `/health`. It no longer bounds `unsure`; `…after_an_hour_of_rejected_slots` demands that it ends. |
| `histories/judge.rs` | Stricter for "is ready without"; "is not ready" ignores `unsure`. |

Of the tests that were eased before 4bc85499, three are not restored. `count.rs` demands 99 passing draws of 100, since 100 need the smaller margin that let a count pass on holders that then crash. `crowding.py` has no stranger in the validators' own /16, where nothing is promised.
`dead_neighbours` has the same load and limit, but from many peers, since a node answers only the last of one peer's hellos.

## Since 4bc85499: settlement and Nitro

A tester read these, and ran the ones that it restored. The judgements are model-labelled.

| Test | Judgement |
|---|---|
| `a_handover_goes_at_once_whatever_fails` | Stricter: the same faults, 24 s in place of 450 |
| `a_root_that_leaves_custody_uncertified_is_reported_lost_…` | As strict: the loss is now at the expiry, and its window is narrower |
| `older_roots_are_found_at_a_gateway_that_names_no_previous_term`, `a_previous_term_that_the_gateway_cannot_name_…` (deleted) | As strict: their feature is gone, and `a_new_relay_finds_the_puts_of_every_unexpired_term` finds roots 60 terms back |
| `a_root_that_has_long_been_refused_is_sent_…` | As strict: the same times; the dropped half checked that a root is given up, which no longer happens |
| `a_root_that_was_gone_is_asked_for_until_its_term_expires` | As strict on loss, with repairs 60 to 3,600 s before the expiry. It bounds no delay, where the old had 6 blocks before a handover that no longer matters |
| `a_handover_waits_for_finality_only_if_a_term_is_long` (deleted) | As strict: the wait is gone, and the three `a_deep_reorganisation_…` are unchanged, one unmarked |
| `older_roots_fill_the_gap_…` | As strict: the same undone roots, waiting handover and limit |
| `settling_one_payload_sends_no_other_root_…` | Stricter: the other two roots must settle afterwards |
| `roots_from_before_the_contracts_first_term_…` | Stricter: no warning is allowed |
| The three renamed stories; `a_certificate_that_only_a_dead_source_…` | As strict: the bodies are unchanged, and the last is unmarked |
| The stories' chain, gateway and provider models | As strict: they lose only `Handover.sol` and `omits_previous` |
| Vector "the term before the last" | As strict: the rule changed, and five vectors pin the new one |
| `settlement_after_a_reorganisation` | Stricter: the handover overtakes the root, which must still settle |
| `settlement_of_a_repeat` | Was weaker (no contract began after the repeat's slot). As strict with the `?after` half, which passes |
| `settlement_of_an_unposted_term` | Stricter: the same check, unmarked, and `?root` |
| `settling_by_the_guide.py` | Stricter: no retry; the same bounds on gas |
| `settlement_halt`, `tests/openapi`, `keyed.py` | As strict: `bridge` for `contract`. The stand-in calls every batch valid, and no user of it tests a verdict |
| Models of `earlier` and the notes (7 tests), the end of `tests/nitro` | Stricter on reads: real EVMs and released code |
| `a_replaced_contract_proves_nothing_valid_after_its_last_block` | Was weaker: nothing asked for the validity proof of a replaced contract's batch. **Restored** in `tests/nitro`, with a dispute's read of an adopted contract's batch |
| `a_lagging_node_empties_no_batch`, `a_pool_that_splits_…`, both `a_forked_node_…`, `an_outage_of_old_state_…`, `a_poster_stalls_no_node_…` | As strict: every routing of the requests that can decide, on real EVMs |
| `refused_calls_empty_no_batch` | Was weaker: failing nodes were only drawn at random. **Restored:** every routing |
| `a_lagging_node_proves_no_true_root_invalid`, `only_a_block_from_after_the_call_…`, `nothing_is_stored_for_a_prover_with_another_contract` | Stricter: 1,024 routings for 256, two more cases, and it must fall back |
| The other unit tests of `nitro` | As strict: the same claims on the new model |
| `tests/nitro`: "valid for an unknown block", "an unposted whole-word certificate is invalid" | A weaker promise, safely: both are now "not now". Not restored, since only a posted batch gets a verdict |
| `nitro_within_its_memory` | Was weaker: a stalled reader that was cut off counted as a mere miss, which is what the story guards against. **Restored.** The rest is as strict |
| `socket.rs`, `unread_pongs`, the sockets in `removed_keys` and `tests/openapi` | Gone with the WebSocket; they guarded nothing else |

That tester changed two more for its own fixes, which nobody else has checked.

| Test | Change |
|---|---|
| `tests/nitro` | It mines 64 blocks before it expects "invalid" (or "valid" for a batch that was not stored). "A node needs only its latest state, and no finality" became "…only its latest state": **a weaker promise,** needed by settlement-53, and about that of 4bc85499. New: "not now" before finality, and a stored batch at once. |
| `nitro_pool` | In the random histories each node, the forked one too, calls its head final. Seeds, counts and the threshold are unchanged, but fewer reads decide (518 of 2,720, from 1,388). Every routing of 6 requests in place of 4, without repeats. It still fails if the contract's check of ancestry is removed (run). Three new stories, each seen to fail on the old code. |

## Since 4bc85499: puts, restores and networks

An independent check read these. Its judgements are model-labelled, and rest on no run.

| Test | How its successor compares |
|---|---|
| `an_old_backup_publishes_nothing_again` | **Weaker.** The 70-minute case went, because the gateway now publishes twice in it. The others wait 40 slots, for 20. |
| `a_repeat_is_acknowledged_only_for_a_synced_file`, the power cuts of `put_model` | **Weaker.** Gone with no successor, though an append can still be unsynced. |
| `put_model` | Stricter in its three old sets: no put may fail, statuses are held against the chain, and a restore excuses no charge or order. A fourth set and five weakened variants are new. **Weaker:** a published put may get 404 at a gateway that did not acknowledge it. The fourth set checks no order or commitment of a put after both copies have gone back. |
| `only_blobs_from_before_a_loss_of_notes_are_kept_whole`, `late_decisions_neither_feign_nor_hide_an_unattended_archive` | **Weaker.** Their successors demand that only the archive's own namespaces are kept, so repeats of others' puts and forgotten namespaces are not saved. |
| `a_put_that_{backups,snapshots}_of_both_folders_lack_is_saved_or_reported`, `archive_rolled_back` | Stricter. The put must be saved, with no false alarm. |
| `a_backup_from_before_identities_is_taken`, `…_after_a_newcomer` | **Weaker.** Both need `adopt-archive`. |
| `the_first_start_after_an_upgrade_notices_an_empty_archive` | Stricter for an empty archive, as `no_gateway_names_an_empty_archive`. The true one needs that command. |
| `the_queue_of_the_last_release_goes_before_new_puts`, `a_repeat_that_the_last_release_has_queued_is_published`, `a_young_put_of_the_last_release_outlasts_a_wipe` | **Weaker,** by design. Such a put waits for a retry, and later ones pass it. `a_queue_is_taken_in_once_from_either_folder` keeps the order for young puts of 4bc85499. |
| `a_failure_that_cannot_be_read_still_counts`, `a_damaged_mirror_fails_one_put_and_hides_no_other` | **Weaker.** No test gives the migration a damaged or unreadable queue, or such a failure of a queued put. None has a damaged batch without a copy. |
| `outcomes_from_before_an_upgrade_outlast_a_restore` | **Weaker.** It removes files that no longer exist, and so tests no upgrade. |
| `a_damaged_outcome_is_repaired_whether_or_not_anybody_asks`, `a_damaged_failure_beside_a_success_…`, the failure in `outcomes_outlast_a_restore_of_the_archive` | **Weaker.** Nothing damages or loses `puts/ended`, or restores the archive after a checkpoint. |
| `an_offer_whose_note_cannot_be_read_is_not_denied` | **Weaker.** The file must become readable before 404s return. |
| `an_offer_from_before_an_hours_outage_stalls_no_line` | **Weaker,** by design. The line stalls until a retry. The control has 40 slots, for 10. |
| `a_put_that_never_fits_does_not_hold_up_its_line` | **Weaker.** It holds its line by design, and the two cases in which it is published after a busy spell went. |
| `a_damaged_file_fails_its_durable_put_and_holds_up_no_other` | **Weaker,** by design. It holds its line until its bytes come again. |
| `a_standby_keeps_its_order_across_a_restart`, the second client in `lines_outlast_a_wipe_and_a_restore` and `a_slow_copy_of_a_live_folder_hides_no_put` | **Weaker,** by design. A second client's put of queued bytes is no longer durable. |
| `no_put_is_acknowledged_before_a_slower_one_ahead` | **Weaker.** Its successor holds up no write. |
| `a_restarted_gateway_neither_denies_nor_publishes_twice_…` | **Weaker** only if both folders go back: a start no longer doubts every payload for two slots. |
| `a_lost_label_and_count_are_written_again`, `a_{label,part}_that_a_late_write_empties_…` | Stricter in kinds of damage. **Weaker** in time: 30 slots, for 2. |
| `the_mirror_does_not_grow_with_time`, `the_notes_of_offers_…_do_not_pile_up` | **Weaker.** The archive's log grows for good. Spools are shown to be emptied, and a start's reads to be bounded. |
| `a_queue_is_read_from_an_archive_that_is_mounted_late`, `no_cell_of_a_foreign_archive_is_overwritten` | As strict on loss, in `a_mount_amid_a_put_overwrites_no_queued_one` and `an_unmounted_archive_denies_no_durable_put`. |
| `a_failing_disk_refills_no_quota` | As strict on the quota. It takes any refusal. |
| The tests that a restore revives no failed put, `a_failed_put_stays_failed_…`, `a_durable_put_that_no_blob_takes_fails_…`, `a_repeat_that_fails_is_not_reported_as_published` | Gone with failures. The `…_changes_no_status` tests and `a_repeat_after_half_an_hour_…` play those faults, and demand one copy, in order. `a_failure_stands_unless_the_put_was_repeated` has the old failures. |
| `an_original_data_dir_keeps_its_queue_over_a_long_stop`, `an_unreadable_cell_is_waited_for`, `a_cell_outlasts_a_long_outage`, `a_damaged_file_is_read_from_its_cell`, `a_bad_sector_in_the_mirror_…`, `a_burst_shares_…`, `a_put_with_no_trail_…`, `an_old_trail_confirms_no_new_put` | As strict, on the log. |
| `repeats_on_a_slow_store_publish_nothing`, `a_put_is_never_expected_after_the_slot_that_has_it`, `a_probe_that_was_never_written_denies_no_outcome`, the charges, `an_object_of_every_kind_…`, `fetched_history_…`, `overload`, the seeded histories of retrieval | As strict. The seeds take other courses, since each archive draws an identity. |
| The unit tests of quotas | As strict, with `a_quota_keeps_its_debt`, but for a migrated hold that is still open. |
| `a_chain_that_is_slower_than_its_slots_has_404s` | Stricter: unmarked, with one more gap. |
| The tests of tickets, stamps and resting cells, `a_write_tells_that_it_was_repeated`, `renewals_do_not_fill_…`, `a_step_back_while_the_process_starts_…`, `a_step_of_this_clock_after_a_reading_…` | They tested deleted code. Only a reset still shows that S3 repeats a write. |
| `a_socket_on_every_address_…`, `a_port_is_mute_…`, discovery's others | As strict. `a_datagram_that_the_kernel_refuses_is_counted` has the count. |
| `damaged_archive`, `older_archive`, `unfit_store`, `host_without_ipv6`, `removed_keys`, `nat_by_address_restarted`, the harness | As strict, less the WebSocket. The harness adopts an archive only before its first start. |
| `network_key_replaced` | Slightly weaker. It demands a recorded ground, which a late verdict has too. |

The 70-minute case is back, as the marked test of [puts-55](bugs/puts-55.md).
A tester read those that remain too, and found the same ones weaker.

## Since 4bc85499: what was restored after those checks

Nobody else has checked these.

| Test | How its successor compares |
|---|---|
| `after_an_upset`, `honest_slots`, `upset_link`'s two passing stories, the bursts of `fooled::links` | Restored in `streaming::upset`, with 60% silent and the ground `held`. Junk there loads the member, but fills no queue. `real_link`'s honest cases stay **weaker**. |
| `colluders_who_ignore_its_hellos_...` | Renamed `a_member_that_has_moved_counts_the_yeses_of_peers_that_ignored_its_hellos`. Its old claim is `a_member_streams_after_a_move_that_colluders_ignore`. |
| `settling::assert_stay_ready`, the judge of `store/histories` | They demand no unsure slot again. A story that the design leaves unsure says of how many slots, and until when. The judge excuses only custody-101. |
| The storm's D1 to D5 | Stricter: only `published` ends a put, `failed` and `abandoned` are breaks, and no put is excused for its age. No play was run with them. |
| `restarted_among_silent` | As strict. It waits 40 slots at most for the seats. |

## Since 4bc85499: two races

| Test | What was wrong | Its successor | Checked by |
|---|---|---|---|
| `restart_within_a_slot` | It needed one restarted node to get the announcement before its peers' hellos. A node takes over its saved view, so in two runs of two none did. | Stricter: the peers answer only after the announcement, and every restarted node must blame its view. | the check below |
| `tests/nitro`, "that key is revoked" | A revocation closes the key's connections. The test parsed the error of such a call as JSON. | As strict: it waits for a 401, and then checks the body. | the check below |

## Since 4bc85499: version 2, tall grids and overlapping slots

An independent check read every test, scenario and vector that changed from b67eb692 to 14ef45ed. Its verdicts are model-labelled, and it ran none of them.
No seed changed. Tests that only follow a renamed type or a new argument are left out.

### Weaker without need

| Test | What changed | What would restore it |
|---|---|---|
| `crowded-repair` | It failed its audit under version 2, and now names version 1. That is its old workload, but no test or bug has the failure. | A copy with version 2, marked if it still fails. |
| The other scenarios with `colluders_max` at most 0.35, and the cases on real processes | The default became version 2, so they play other duties and another route with no change to their files. Version 1 is what a running chain has, and against a third only the three `crowded` files and some runs of the swarm still play it. | Copies of a few that name version 1, and a case that switches. |
| `segments_are_whole_columns_and_give_back_any_bytes` | The blob is twice as long, and the range is not. It never reads the second half or the last segment, and no length is odd. | One `length` for both. |
| `frames_out_of_order` (marked) | It demands no 200 for 600 s, not for three tries. That is a stricter demand, but [the avoidable part](bugs/gateway-62.md#an-independent-check-of-the-second-proof) has lost its test. | The old form, as a second marked case. |
| `ratio-fallback` | Unmarked, with the same seed and demand. It passes by the later give-up, so what remains of open-19 has no test. | A marked copy whose members' syncs take over 50 ms. |

### Looser, because the design changed

| Test | Verdict |
|---|---|
| `op_batcher` | Its gateway now has `concurrent_frames = true`, since the default refuses that workload. The checks are the same, and `concurrent_batcher` has the default. |
| `a_backup_from_before_the_hour_publishes_nothing_again` | It was marked, and passes with a lower demand: `unknown` until there is a source, not `published`. One copy is still demanded, now over two starts. |
| `an_announcement_counts_until_it_is_refuted` | An early announcement used to lapse within an hour. At a gateway that cannot put it now never does. |
| `a_host_that_is_far_ahead_...` | The 503 is demanded only where no builder is reached. `one_host_that_is_far_ahead_stops_no_404` has the rest, and is unmarked. |
| The stories of readiness and settling, the judge of `store/histories`, `custody/stage.rs` | The same times, on `searching`, which is the old count. `unsure` need no longer reach 0 while a validator is away, and `stage.rs` does not look at it. The judge has lost an excuse. |
| `restored_folders_are_unsure_while_the_last_keeper_is_away` | Unmarked and unchanged. It passes because `unsure` stays up. The manual now waits for `searching_slots`, so what saves that blob is its step of keeping the old folder. |
| `timing.rs`, `every_mistake_is_refused_with_its_key` | They follow the wider range, and test its new edges. |
| `proof.json`, "a header for one byte too many", and the grid's two tests of a long blob | The limit is now the tallest grid. `properties/tall.rs` has a slot's capacity. |
| `line_body.rs` | One assertion about a cache is reversed. Those about bytes and paths are the same. |
| `staked-few-honest` | Unmarked, with the same file. The simulator now gives a fast node the sending threads that a real one has gained. No real run confirms the gain. |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `restart_within_a_slot` | Stricter. Its timing changed, but the old test needed a race to go one way. Every restarted node with a verdict must now abstain, and the first half still plays the free race. |
| `tests/nitro` | As strict. The status and the body are both checked, for the same key. |
| `crowded-third`, `crowded-repair-early`, `attack-stall` | They name version 1, so each has its old workload, seed and expectation. |
| `--grid` with `lanes_max = 1` | A scaled run keeps the one lane that it had. |
| `narrow_paths` | Stricter for version 2. Version 1's sizes are left to a unit test. |
| `the_limits_of_a_count_by_stake_are_pinned` | Four limits fell by at most 4e-5. Chernoff's bound holds at every tilt, so a finer search is as sound. |
| `a_put_of_the_same_bytes_at_another_gateway_passes_nothing`, two tests of open-5, the test of custody-101 | Unmarked, with the same demands. The first gives its second gateway a key of its own, as a real one has. |
| `rich_validators_fetch_...`, `slots_in_which_the_chain_accepted_no_blob_...`, `new_disks_are_unsure_...`, `a_node_that_is_cut_off_...` | The old bounds on the old count, and new ones on the new. |
| The grid's properties, the hostile runs, the fuzz targets, `markers_overflow_...` | Wider: tall grids are added, and the old seeds stay. |
| `requests_leave_in_the_turn_that_made_them` | Moved, with the same assertion. |
| The gateway's seeded histories | Each gateway has its own key for nonces, as a real one has, which mends seed 8226. Reads in even slots skip a proof, so both paths are played. |
| The lab's checks | `span()` is the slot unless slots overlap. Audits cover the whole height. |
| `unknown_version` and its two kin, `tests/real-chain` | The unknown version is one that is still unknown, and the served set has one more field. |
| The other vectors | No case is gone, and no old field of an output has changed. In `page.json`, two flipped bytes are refused for another reason. |

### Changed after that check

Nobody else has checked these.

| Test | How it compares |
|---|---|
| `crowded-liar` | **Weaker.** It [fails in version 2](bugs/checks-2.md), and is marked again. `crowded-liar-v1` has the old demand. |
| The paged vectors, and the store's hostile peers | They name version 2 and its tag, with the same results and draws. |
