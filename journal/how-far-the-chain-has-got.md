# A 404 asks how far the chain has got, and not what time it is

## The problem

A gateway must not deny a put that any gateway confirmed before the get came. Its ledger says what each slot held, so the only question is how far the ledger must reach.
It used to estimate the time of the get from four sources, and turn that into a slot. Each source needed rules for when it was wrong: medians by kind of host, ages, lone early announcements,
suspensions. Those rules had a dozen bugs, and six were open: [clock-12](bugs/clock-12.md), [clock-13](bugs/clock-13.md), [gateway-47](bugs/gateway-47.md), [gateway-49](bugs/gateway-49.md),
[gateway-61](bugs/gateway-61.md) and [security-16](bugs/security-16.md).

## The rule

[The specification](../spec/rollups.md#not-found) has it in full. After a get has come, the gateway asks every host that its operator has named for two slot numbers: the last slot that may have begun, and the last that is decided.
It waits for all of them, takes the greatest, and denies the payload once its ledger has every slot up to the first. A generic commitment of a settled slot needs none of this.

## The argument

1. A put that was confirmed before the get is in a slot S that had started before the get.
2. S was announced 8 s before it started. So a host whose client is under 4 s late has known of S for over 4 s, and reports S or a later slot, whatever its clock says.
3. The round began after the get, by the numbers of the rounds. No pause or step of a clock can pass an older report off as new.
4. The greatest report counts, so one such host is enough. Hosts that lag or lie, and the order of the answers, cannot lower it.
5. So the ledger has S before a 404, and S lists the payload.

On a chain that decides late, the client may declare its last decided slot, as of a block after the get. S was decided before the get, so a true call covers it. Should the call be false, a host that hears of decisions within 12 s has that one in a round that begins 12 s after the get, and the same steps apply to `decided`.

**The assumption** is that one such host exists. Without it, the gateway's inputs are those of an earlier moment at which 404 was right, so no design can tell the two apart.

**Clocks remain only as a second line, and can only put a 404 off.** A host makes no report while its next announcement is overdue, which is the test of `/health`. And the ledger must also have the slot that had begun by the gateway's own clock.
The argument needs neither. They keep two cases that the old rule had right: one client that feeds both a gateway and its named node and stops, and a lagging client beside a lone liar.
No host sends another its time. Only the time in a call on finality is compared with the gateway's clock.

## Hosts that are all behind

Let the gateway's clock, its client and every reporter be two slots behind. There are two cases.

**The client has been punctual for a moment.** The old rule gave no wrong 404 then, and this one did as it was first built. That is closed again. The gateway carries its most punctual announcement of the last hour forward by the steady clock,
and the ledger must reach that time too (`pace.rs`). The inputs are exactly those of [gateway-49](bugs/gateway-49.md), where all is well and two announcements were early. They differ only once the ledger has grown by the lead, so a 404 that comes sooner is wrong in one of the two.
The wait is therefore the least possible. What was a fault in gateway-49 is that it ended in a 503, and now it ends in the 404.
A restart used to forget that announcement, and so did the end of the hour. It is now [kept until a nonce refutes it](bugs/open-5.md).

**Nothing has ever been punctual.** No design closes this from the inputs that a gateway has:

1. Take a healthy run, in which a get comes at time t for a payload that is first put just after its 404. The design must give that 404, at some time t + w.
2. Now delay by d, which is over w plus two slots, all that the gateway hears and all its clocks. Have the get come at t + d, after the put was confirmed elsewhere.
3. The gateway's inputs are the same, and so is its answer.

An independent check attacked this argument, and it held.

A fixed wait w only moves the limit from two slots to w, and costs op-node that much for each of thousands of 404s. Step 2 fails only if the gateway hears from somebody who is not behind, so every other design changes whom it trusts to be current:

| It could also ask | Why it does not |
|---|---|
| The next slots' custodians | Who they are follows from randomness that a lagging client has not given. Any validator would do, and can be named in `gateway.nodes`. Unnamed ones could each stop all 404s by reporting too far ahead, unless more answer than may collude. |
| The chain, by a nonce in a blob | That does break step 2, but costs a put and a slot for each 404, and builders do not know a follower's gateway. |
| The caller, for the time of the L1 block | op-node sends none. |

## Options that lost

They lost by argument, but for the two that say otherwise.

| Option | Why it lost |
|---|---|
| Take the first report | It is clock-12. Planted in the seeded histories, it gives wrong 404s (simulated). |
| Deny whatever the ledger lacks so far | A gateway whose client is a second late denies a put that another has just confirmed. |
| Ask only for `decided` | Clients hear of a decision up to a second apart, and a put is confirmed within that. With a wait of 12 s it is right, but op-node needs thousands of 404s in a row to pass a withheld batch. So that is kept for late chains. |
| Count a slot from its announcement | Simpler, but a chain that decides at its deadline always has an undecided slot announced. There would be one 404 in a slot, where now there are five a second for a third of it or more (derived). |
| The median of the reports | It outvotes a host that is ahead, but two that are behind would hide one that is right. A 503 that names the host is the lesser harm. |
| Infer a late chain from the pace of its decisions, and then use `decided` | It was built, and closed gateway-47. An independent check then got a wrong 404 from one client that fed both hosts and was late with decisions (real). It was taken out, and [gateway-47](bugs/gateway-47.md) stays open. The time in `/chain/v1/finality` had been ignored too, and counts again: a client that is catching up speaks of old blocks. |
| Put a nonce after each get, and wait to see it in the ledger | It assumes nothing of other hosts. But each 404 costs a put and a slot, and builders do not know a follower's gateway. |
| Ask a secret sample of a large set | Discovery has no way to find a chosen validator's record, so an attacker would choose the sample. Large sets rely on boot nodes and named nodes, as before. |

## What it costs

- One named host that reports too far ahead stopped Keccak 404s until it was removed, and [now slows them](bugs/open-5.md). A median used to outvote it.
- A named host that is silent adds 3 s to each 404.
- A boot node that follows no chain has no report, where it had a clock.

## The size of the code

The aim was half. **That is met for the code that reads a clock, and missed for the whole.** The counts have comments and blank lines, and no tests. A file that has other jobs counts with just the items named.

| | Lines |
|---|---|
| At 0cca2d5f: the time's four sources, and asking hosts for it, of which 646 went with the old rule | about 676 |
| Now, all that reads a clock: `horizon.rs` (148, counted whole), `pace.rs` (35), `Snapshot::progress` and its two helpers (27), the declared finality (14), `Catalogue::current_at` (10) | 234 |
| Now, asking hosts for slot numbers: `discovery/src/report.rs` (147), `operator/survey.rs` (112), `chain-view/src/progress.rs` (95), `Client::progress` (8) | 362 |
| **Now, like for like** | **596** |

What went is the state: no report is kept, aged or compared with an earlier one. What is left guards against a wrong 404, or is the only source of reports that some gateways have:

| Part | Lines | Without it |
|---|---|---|
| `pace.rs` | 35 | `a_client_that_was_punctual_for_a_moment_prevents_a_wrong_404_where_all_hosts_are_behind` fails (simulated). |
| Numbered rounds | 50 | A report from before a pause speaks for a get after it ([clock-10](bugs/clock-10.md)). |
| Asking the validators, with signatures and a count by stake | about 125 | A gateway with no named node and no boot node that reports has no Keccak 404, where 0cca2d5f gave one. |
| The horizon of a late chain | about 55 | Each 404 takes as long as finality ([gateway-47](bugs/gateway-47.md)), and `/chain/v1/finality` is a documented call. |

Dropping the last two would leave over 400 lines, so even that would not reach half.

## A ledger that has just begun

A new gateway denied a payload of five slots before its origin, and served it a moment later ([gateway-70](bugs/gateway-70.md)). The slots that a 404 must cover now begin with the first that is still in custody, if that is before the origin.
The seeded histories start such gateways among their other faults, and find the wrong 404 if this rule is taken out (simulated).

## The old bugs

| Bug | What keeps it fixed |
|---|---|
| gateway-10, clock-11 | `host_behind`, `host_behind_without_boot`, `own_boot_record` |
| clock-6, clock-10 | `paused_gateway`, `a_round_that_began_before_a_get_came_does_not_speak_for_it`, `no_clock_keeps_a_slot_from_counting_as_begun_four_seconds_after_its_announcement` |
| gateway-14, gateway-55 | `a_withheld_batch_gets_its_404_where_finality_takes_three_slots_or_more`, `a_withheld_batch_gets_its_404_on_a_chain_that_decides_whole_epochs` |
| gateway-45, gateway-56 | `early_announcements_put_a_404_off_by_their_lead_at_most_and_not_for_good` |
| gateway-48 | `unreporting_node` |
| security-15, security-17 | `only_colluders_heard`, `evicted_clocks`, `restart_without_boot`, and the tests of `discovery/report.rs` |
