# The journal

Each entry is one decision: the problem, the options with their numbers, and what went wrong.
[One slot](../docs/one-slot.md) says where they all ended up. Start with
[seeding](seeding.md) and [the three grounds](three-grounds.md). Older entries use names that have
since changed, which [Plain names](names.md) translates.

[Each bug](bugs/README.md) since 2bef8d9 has an entry of its own, and where the two differ, that one is the newer.

## Getting the blob out

- [Seeding: one strand to one node](seeding.md)
- [Who sets the effort of spreading](who-sets-the-effort.md)
- [Direct seeding, and small blobs](direct-seeding.md)
- [Relaying by merit](relaying.md)
- [Mending: always probe, and ask for stripes](mending.md)
- [Column bands are four wide](band-width.md)
- [Custody follows the network's size](network-size.md)
- [Stake, and scattered bands](stake.md)
- [Other sizes of chain at full scale](chains-at-full-scale.md)
- [The chain's timing as parameters](timing.md)
- [128 MiB a slot](largest-grid.md)
- [The erasure code: our own Reed-Solomon over GF(2^16)](erasure-code.md)
- [The commitment: Merkle trees and fingerprints](commitment.md)
- [The commitment's speed, beside three other libraries](commitment-speed.md)
- [Shallow queues and policers](shallow-queues.md)
- [Probing the path with the longest datagram](path-probes.md)
- [The tall grid](tall-grid.md)
- [Each validator keeps only its share](shares.md)
- [An independent check of the count](shares-checked.md)
- [Pieces go straight in small networks](straight.md)
- [Slots that overlap](overlapping-slots.md)
- [What a byte costs a validator and a builder](the-data-path.md)
- [The wide grid lost to scattered lanes](wide-grid.md)

## Reaching a verdict

- [Sample requests are held, not retried](held-requests.md)
- [A verdict on three grounds](three-grounds.md), and [when the windows open](the-timetable.md)
- [Silence by subscription](subscriptions.md), which replaced most of that timetable, and [two headers drawn by polls or spread by gossip](two-headers.md)
- [Silence is a setting of the network, and is off](silence-off.md)
- [Testing the verdict: exact sums, a million histories and mutants](testing-the-verdict.md)
- [Members hold the blob, and confirm it](holding.md), and [stream it while it is seeded](streaming.md)
- [Streams near the limit of the uplinks](streams-at-their-limit.md), [their last half second](the-end-of-a-stream.md), and [the strands that members ask for](common-strands.md). [Votes first, and one ring for all askers](votes-first.md)
- [A member's narrow downlink, and guessing in place of bitmaps](narrow-downlinks.md)
- [Streams on narrow downlinks: a controller that lost](home-links.md)
- [Giving up later](giving-up-later.md)
- [Answering colluders less](answering-less.md)
- [A holder hands its blob on](handing-on.md)
- [Repair that gets there](repair.md)
- [One writer for a blob, and what follows a stream](one-writer-for-a-blob.md)
- [A sample in a dead band is rebuilt from its row](sampling-by-rows.md)
- [The assignment says what a custodian owes](quotas.md)
- [On a crowded host, answers set the pace of asking](asking-under-congestion.md), and [a good sample steers nothing](dripped-samples.md)
- [Polling ahead, the strict count, and tuning that follows `colluders_max`](polling-ahead.md)
- [Fewer datagrams: vouchers, ranks and secret waits](fewer-datagrams.md)
- [A third of liars on shared hosts](a-third-of-liars-on-shared-hosts.md)
- Replaced: [the first roll call](roll-call.md), [its threshold](denial.md), [its allowance of packets](crowded-hosts.md) and [the second](pushed-noes.md)
- [Under a flood, the order of the queues decides](floods.md)
- [The verdict log: a plain file, not `redb`](verdict-log.md)
- [Three guards against a second verdict](deciding-once.md)
- [A record says what was found, and the vote says when](records-and-votes.md)
- [Two runs of a key: what can be noticed, and what cannot](two-runs-of-a-key.md)
- [Fencing: peers name the one run that may act](claims.md)
- [Defaults that refuse](safe-defaults.md)
- [A node that cannot know abstains](abstaining.md)
- [Deleting the ground `silence`](silence-deleted.md)
- [The consensus client is the fence](fence.md)

## Who is heard

- [The chain names the validators](validator-sets.md)
- [A hostile datagram costs less to drop than to send](cheap-to-drop.md)
- [A node names its own address](addresses.md)
- [One identity key, and a MAC key for each chain, direction and slot](mac-keys.md)
- [Source addresses, a node's own address, and firewalls](hosts-and-firewalls.md)

## Keeping and reading the hour

- [Custody on disk: one file for each band](custody-layout.md)
- [Completing rows, repairing, and serving under a flood](row-completion.md)
- [Serving by lottery: no places to hold](serving-by-lottery.md)
- [Ready means restored, and nothing that a node is told deletes custody](restoring-custody.md)
- [Reads: small trials, and no unit asked twice](reads.md)
- [A smaller archive: what went, and what had to stay](a-smaller-archive.md)
- [Two signals in place of one](readiness.md)

## Rollups and operators

- [Confirming a put, and sharing a blob](confirming-a-put.md)
- [An independent check of the settlement sketch](settlement-review.md)
- [Settlement: who signs, how shares travel, and how a halt ends](settlement.md)
- [The relay compares, and keeps no queue](relay-rounds.md)
- [The settlement contract, and its formats](settlement-contract.md)
- [Serving Nitro, where "invalid" is final](nitro.md)
- [One listener for every TCP port](listener.md)
- [Keys, fair shares and overload](overload.md)
- [One ration, and work that is never dropped when it is nearly done](rationing.md)
- [The order of puts, and what op-node drops](order-of-puts.md)
- [A gateway's memory](gateway-memory.md)
- [A builder outlasts denial by the chain's decisions alone](outlasting-denial.md)
- [Telling the chain of confirmation, and what a chain does with it](telling-of-confirmation.md)
- [Finding a Keccak commitment](finding-a-keccak-commitment.md)
- [The chain's decisions, and when a payload is absent](decisions.md)
- [The archive keeps columns](archive.md)
- [The archive is a ledger](ledger.md)
- [An archive describes itself](an-archive-describes-itself.md)
- [A 404 asks how far the chain has got, and not what time it is](how-far-the-chain-has-got.md)
- [Puts that outlive a connection and a process](durable-puts.md)
- [One owner for a put](one-owner-for-a-put.md)
- [A queue in the archive](a-queue-in-the-archive.md)
- [Namespaces are empty entries in the table](namespaces.md)
- [The own chain says what was published, and sources only prove it](sources.md)
- [Gets of new blobs come from what the audit has just read](hot-gets.md)
- [A proof of publication needs whole columns](proofs.md)
- [A specification, and what writing it down showed](specification.md)
- [A second implementation, from the specification alone](second-implementation.md)
- [Reading the specification as a validator's author](reading-the-specification.md)
- [A real chain: the example on Malachite](a-real-chain.md)
- [Faults on the operator's path](operator-faults.md)
- [Discovery](discovery.md)
- [Port mapping, and the doctor](at-home.md)
- [The chain names the protocol's version](versions.md)
- [Keys under a password, and running what is in deploy/](keys-and-deployment.md)
- [A reader of the manual](a-reader-of-the-manual.md): an independent check, from the manual alone
- [One log of puts, and a status that follows from the ledger](a-log-of-puts.md)
- [Three things that a gateway cannot know by itself](what-a-gateway-cannot-know.md)
- [Tables of 65,536 payloads](paged-tables.md)
- [Reading puts back](reading-back.md)
- [An archive finds its own puts, and only a command names it](restores-without-guesses.md)
- [The contract keeps every unexpired term](every-unexpired-term.md)
- [One call decides whether a Nitro batch is invalid](nitro-validator.md)

## Speed

- [Every target for speed, and where it stands](speed-targets.md)
- [Every scenario at 0cca2d5f and at 64a3327b](every-scenario-old-and-new.md)
- [What the fixes of the verdict cost](cost-of-the-fixes.md)
- [The baseline](baseline.md), [the first protocol's figures](first-protocol.md), and every run of [the second](second-protocol-runs.txt) and [the third](third-protocol-runs.txt)
- [Figures of earlier protocols](earlier-figures.md)
- [Where the slowest 1% spend their time](the-slowest-percent.md)
- [A cheap node: fewer wake-ups, and fewer packets at one moment](a-cheap-node.md)
- [A builder's threads, and why the socket is not `quinn-udp`](builder-threads.md)
- [A node's CPU with the new roll call, and two regressions](node-cpu.md)
- [What broke on real machines](real-machines.md), and [the full size with the second protocol](full-size.md)
- [Real processes on one machine, against earlier versions](real-processes.md)
- [0cca2d5f and 58c59b4d on real processes](old-and-new-on-real-processes.md)
- [What a datagram costs a real node](a-datagrams-cost.md)
- [Streams on many machines](streams-on-many-machines.md): the full size on 393 real hosts
- [The last run on many machines](the-last-run-on-many-machines.md)
- [A devnet that keeps the simulator's times](a-devnet-that-keeps-time.md), and [what a nearly empty blob costs](short-columns.md)
- [Where the time goes](where-the-time-goes.md)

## Adoption by a chain

- [The chain's own blobs, and evidence against a builder](chains-own-data.md)
- [Network keys, and votes that the client signs](network-keys.md)
- [A standby builder](standby-builder.md)
- [Why a secret committee does not stop floods](secret-committee.md)

## The lab and the attacks

- [The simulator](simulator.md)
- [A cheaper simulator](simulator-cost.md)
- [The devnet: links without root, and power cuts without a power switch](devnet.md)
- [An hour on the devnet](an-hour-on-the-devnet.md)
- [Judging a run from its records](checks.md)
- [An independent check of the promises](independent-check.md), [the list for today's defaults](promise-list.md), [the last check](the-last-promise-check.md), and records of [bb811bb2](record-of-bb811bb2.md), [34ee9f2f](record-of-34ee9f2f.md), [9ec772b1](record-of-9ec772b1.md), [bd74e3df](record-of-bd74e3df.md) and [d7dca41d](record-of-d7dca41d.md)
- [Overflow checks in release builds](overflow-checks.md)
- [Tests that were replaced: an independent check](replaced-tests.md)
- [Vouchers, logs of pieces and sources: an independent check](vouchers-logs-and-sources-checked.md)
- [The adversaries, and what they found](adversaries.md)
- [An independent attack](independent-attack.md)
- [The search for the worst mix](the-worst-mix.md), and [the adversary against streams](the-ruthless-mix.md)
- [Attacks, by running them](attacks-by-running.md)
- [Floods, squatters and bursts in the lab](simulating-floods.md)
- [Stalls, crowds, detours and framing, and the gauge that counts it](link-faults.md)
- [Hostile input: a review, fuzzing and a flood](fuzzing.md)
- [Testing the verdict: exact sums, seeded histories and mutants](testing-the-verdict.md)

## The code

- [Plain names, with a table from the old to the new](names.md)
- [Crates that show the design, and one table of timers](crates-and-timers.md)
- [One steady clock in each machine](steady-clock.md)
- [What the live slot needs, rule by rule, and what went](deletions.md)
- [A smaller lab: the tricks that went, coverage marks, and the time of CI](a-smaller-lab.md)
- [A test suite that sets itself up, and a quick form of it](a-suite-that-sets-itself-up.md)
- [One scheduler for the tests, and where their time goes](one-scheduler-for-the-tests.md)
