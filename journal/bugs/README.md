# Bugs

One file for each bug since 2bef8d9: how it showed, its cause, the fix or what was tried, its test, its cost and who found it.
[The known issues](../../KNOWN_ISSUES.md) are those that are still open. [The promise check](../promise-check.md) has the record of real processes.

| Names | What they are about |
|---|---|
| `verdict-N` | A wrong "available", and a committee that is late |
| `custody-N` | Holding, handing on, repair, confirmation and reading |
| `gateway-N` | Puts, gets, the ledger and the archive |
| `archive-N`, `puts-N` | The same, since bb811bb2 |
| `settlement-N` | Signers, the relay and Nitro |
| `clients-N` | The clients, the page and the examples |
| `ports-N` | Rationing, secrets and reloads |
| `health-N`, `unit-N` | Health, the doctor and the systemd unit |
| `deadline-N` | The committee's deadline, and the builder's fallback |
| `open-N` | What bb811bb2's documents admitted, and its known issues left out |
| `proofs-N` | The three checkers, the light client and `get` |
| `runtime-N` | The verdict log, signing, health and the example chain |
| `clock-N` | Clocks that are set, and hosts that are suspended |
| `keys-N` | Network keys |
| `stake-N` | Stakes, and the size of the set |
| `security-N` | Strangers, neighbours and the operator's tools |
| `outside-N` | Routers, proxies, signals, files and the kernel |
| `checks-N` | Tests that could not fail, and false documents |
| `storm-N` | What the first recorded check of every promise found |
| `admitted-N` | What the documents and this journal had admitted, with no test |

## Leads

These are suspicions from reading, or things seen once. None has a test that fails.

- `bft-30000` [missed at full scale](../chains-at-full-scale.md#30000-validators) at 6d8dad2f, because its polls were too slow. It has not run there since the count changed.
- A member waits until 2.0 s to stream where the honest alone should make a count. At `colluders_max` = 0.34 in a small network, up to 1.2% of those counts fail (derived).
- With skewed clocks, nodes outside the committee can record `unproven` after the deadline: 64 of 687 in `rough` on the default links (simulated, scaled down).
- A builder learns a long line's order only from a round of its offers ([storm-5](storm-5.md)). Where each slot has another builder, a backlog of over five blobs may still drain slowly (by reading). Gateways would have to offer each line in order.
- A permanent UPnP mapping stays behind when the node's local address changes.
- A burst of junk of which a member receives under 80 Mbit/s, and under a third of its link, can still [put its stream off](../attacks-by-running.md#junk-at-the-committee) for four times its length, if it makes a queue and colluders make the slot look healthy. That takes junk at a neighbour or a closed port behind the same link (by reading).
- With 272 validators and views of 90%, one member in 230 failed a window in which it heard no noes (real, on a busy machine). So small a network has little room: in the model of one member, with 60% silent and 1% loss, 989 of 1,000 pass in that view, and 994 in one of 96%. It may be [verdict-21](verdict-21.md).
- A stranger may be able to fill the kernel's table of neighbours. That table belongs to the whole machine, so it was not tried on a shared one.
- Dead neighbours do slow discovery. Under 5 Mbit/s that were forged from its subnet, a node answered 9 of 30 questions, and all 30 if they were forged from another (real). Its memory stayed flat,
  and it answered again 4 s after. A stranger with a handshake does the same more cheaply, which [SECURITY.md](../../SECURITY.md#what-is-not-covered) states, so no fix was made.
- A restart within a slot is no way to learn a node's samples: the lab's `sampled` now compares its draws, and they are independent (simulated). It is one more
  try at the chance of 1e-9, and to repeat the first draw would be worse, since peers have seen that.
- After a restart and an empty join, a node and a gateway take the announcement of a slot that an earlier decision skipped, and then give that decision 409 (real). That is no bug: the client has contradicted itself, and a new
  run has only its new word. Later decisions were taken, and after another restart so was that one. A gateway's archive must not refuse announcements, or one false record would cost its validator's verdicts.
- A first slot that is far too high is handed on for 12 s, so quick restarts could keep it alive.
- One colluder cannot have a member fetch every blob of the hour as a [copy](custody-29.md). It can start one only where the member has a seat and lacks its own columns, and one at a time. A member with an empty disk fetched one blob of four
  before it had mended them (simulated, scaled down). While nobody serves those columns, the colluder can start another after each "unconfirmed". To check its pair would not help, since any true one would do. `crates/protocol/tests/custody/copies.rs` has the stories.
- `expect.available_unsteady` has a limit for each slot, and none over all slots. The swarm never expects "available".
- Repeated requests for a blob that comes only in part may make later slots "unconfirmed" beside `confirm = "always"` ([custody-49](custody-49.md)).
- A tester's 256 processes gave no `handover` event in six minutes, on overloaded cores, though the blob was handed on. In another run, one sole holder sent the event, and a second had not within 65 s. Its blob was readable.
- The ground `silence` has not been tried with a stock kernel's small socket buffers.
- A handshake that is sent blind, with a valid record, costs a signature check that discovery's meter may not count.
- A proxy that passes `/v1/peers` but not `/v1/node` should stop a gateway's 404s since [clock-10](clock-10.md).
- Both twins might exit if registrars show a stale claim, and then a fresh one after a gap.
- `gateway_payload_bytes_total` counts each answered put, also a repeat that costs no quota (by reading). The manual now says so. No metric shows what a quota was charged.
- Small validators that answer claims and keep none can hide a twin (by reading; part of [runtime-21](runtime-21.md)).
- After a failback, peers that had moved kept stale addresses for four slots.
- After a restore, gateways logged "damaged, and cannot be mended" of slots that could be read later.
- On a chain with many empty slots, a validator's first start after the upgrade took eight slots.
- `useradd larkspur` may fail while the old unit's dynamic user is running.
- One stuck put that bb811bb2 queued may hold up the durable puts of all clients in its namespace.
- For 20 s after a full archive has room again, `/health` still says that puts are refused.
- After a wipe of `data_dir`, a repeat got the commitment of another existing copy of its payload.
