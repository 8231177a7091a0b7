# Plain names

## The problem

The code had grown a private language. At 4c003f4 twenty words of our own, such as loom, weave, quest, errand, dues and desk,
occurred about 2,950 times, and the glossary explained seven of them. `Errand` meant three things, and `Ledger`, `Facts`, `Shelf` and
`Intake` two each. An engineer who knew the field still had to learn all of that before following one cell through the code.

## The decision

Use the field's word where it has one, coin a word only for a thing that is new, and give each word one meaning. The words that we
kept are in [the glossary](../docs/reference.md#glossary). A longer glossary would have been less work, but it is not at hand
where a name is read: in a diff, a log line or an editor's hover.

The journal keeps its history, so entries that were written before the change use the old words. These tables translate them.
Many parts were redesigned at about the same time, and there the new name is that of whatever does the job now.

A rename must change nothing, and the simulator can show that. Across the lab's main rename and the breaking of its circles of
imports, all 82 scenarios kept their `trace_hash` (one slot at `--grid 64`).

## The protocol and the grid

| Old | New |
|---|---|
| `Weave`, unweave, `Loom` | `StrandLayout`, `decode_lane`, `StrandEncoder` |
| `Spinner`, spin, `Yarn` | `Distributor`, distribute, `Payload` |
| `Warrant`, `SeededStrand`, `Woven` | `StrandProof`, `ProvenStrand`, `Encoded` |
| `Parcel`, `PieceStock` and `PageStock` | `Chunk`, `ChunkStore` |
| `Mend`, mending | repair, by `RepairClient` and `RepairServer` |
| `Outflow`, `Audience` | `Publisher`, `Recipients` |
| `Quest`, `Outlook`, `Facts` | `Decider`, `Estimate`, `SlotContext` |
| `Counter` | `SampleServer` |
| `Threshold` | the roll call's `Rule` |
| door, seal, `Seal`, `Sealed` | endpoint, MAC, `Channel`, `PeerDatagram` |
| guest | reader |
| `Book` | `AddressBook` |
| `Desk`, `Order`, `Dues`, patron | `Scheduler`, `Request`, `Quotas`, assigned server |
| the archive's `Ledger`, `Shelf` and `Errand` | `Inventory`, `BandCache` and `RepairTask` |
| `Want`, `Ask`, `Experience`, the fetcher's `Intake` | `Transfer`, `Outstanding`, `SourceHistory`, `DownlinkWindow` |
| the reader's `Gathering` and `Doors` | `ReadPlan` and `CookieJar` |
| the chain's `Tally` | `VoteTally` |
| `AFTERMATH` | `GRACE_PERIOD` |
| a lean slot | a slot with low supply |

Some words went with their mechanisms. Looks, manners, beats, the epilogue, the jam and the allowance belonged to
[the first roll call](roll-call.md), which [pushed noes](pushed-noes.md) replaced. Credentials gave way to the chain's set of
validators.

## The node

| Old | New |
|---|---|
| `Ledger`, `Facts` | `NodeState`, `Snapshot` |
| the builder's `Intake` | `OfferServer` |
| the gateway's `Errand` | `ReadClass` |
| `Bell`, `Inlet` | `Waker`, `InputSender` |
| `spelling`, `SlotText` and the like | `json`, `SlotJson` and the like |
| `WrongKey` | `InvalidSetting` |
| `Levels` | `Gauges` |

## The lab and the tests

| Old | New |
|---|---|
| `Cast`, `Actors`, `Dice` | `Population`, `Participants`, `SeededRng` |
| `Conduct` | `Strategy`: the code that plays a scenario's `Behaviour` |
| the adversary's `Stage`, `Scene` and `Plot` | `Attacker`, `SlotState` and `Memory` |
| `Rogue`, `Trick`, `Tip` | `MaliciousBuilder`, `BuilderStrategy`, `Leak` |
| `Hoard`, `Courier` | `Reserve`, `BandSender` |
| `Errand`, `Aim` | `ReaderTask`, `ReadPurpose` |
| the simulator's `Stage`, `Director` and `Cue` | `Shared`, `Driver` and `HostEvent` |
| `Post`, `Stop`, `Shelf`, `Agenda` | `Router`, `Location`, `Interner`, `TimerQueue` |
| the devnet's `Show`, `Chore`, `Kit` and `Signpost` | `EventLoop`, `Task`, `ProbeContext` and `DevnetInfo` |
| a member's `Orders`, `Witness` and `Mishaps` | `MemberConfig`, `Tracer` and `LocalFaults` |
| `Spread`, `Standing` | `Histogram`, `NodeStatus` |
| `Wares`, `Town` and `Net`, `Puppets` | `Fixtures`, `TestNet`, `ScriptedPeers` |
| `muster.py` | `rendezvous.py` |

Four scenarios were named after things that no longer exist. Only their names and comments have changed.

| Old | New |
|---|---|
| `attack-stale-beats` | `attack-fast-victims` |
| `attack-induced-jam` | `attack-feigned-congestion` |
| `attack-guest-squat` | `attack-reader-squat` |
| `attack-needle` | `attack-sparse-incite` |

## The trial

An independent check at 75a6891 began with only the README and the page on the architecture. It followed one cell from the builder to a
verdict, and then added a message by which an asker withdraws its held requests for samples. That took 32 lines in five files with its
test, which passed at the first run. The message was not kept. No pointer was wrong, and this is what got in the way.

| What | Now |
|---|---|
| **Every test of `protocol` and `vectors` passed with a message that `spec/`, its vectors and the second implementation lacked.** The compiler pointed to one of those places, and `CONTRIBUTING.md` did not name the table of vectors or the TypeScript parser. | A test finds every kind that the decoder accepts, and wants a row and a vector for it. `CONTRIBUTING.md` lists the places. |
| The route was a list of nine files. It left out `builder/strands.rs`, where seeds leave, and `spread/mod.rs`, where pieces arrive and columns are rebuilt. | A table, with the functions of each step |
| "Member", "role", "driver", "noes" and "story" had to be guessed, and so had "the data is out", "lot", "slack" and "spare" where the route first meets them. | They are in the glossary, or are said in plain words there. |

**Circles of imports were hiding behind re-exports.** Nearly every file says `use crate::{..}`, so by their text the files import only
`lib.rs`. With each name followed to its definition, `protocol` had circles of 15 and of 4 files, and `grid` one of 4. Moving a
few items broke them: `Backlog`, for one, had tied the events to the archive. What remains is a child that uses a type
or a constant of its parent module, as `RealFolder` does `Folder`. That is usual in Rust, and we left it.
