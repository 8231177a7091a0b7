# Faults on the operator's path

**Problem.** Eleven things went wrong when 330 nodes were deployed from the documents and broken under load, and the lab had shown none
of them. Its chain was instant and never failed, and its nodes have no HTTP port, no discovery and no consensus client.

## Real processes

`tests/operator-faults` sets up a small network for each case, as an operator would. Each case was run once on 4c003f4, with the
harness and the client of that commit (*real*, on loopback, grid 16, 24 nodes unless it says otherwise).

| Case | On 4c003f4 | The fix |
|---|---|---|
| `rolling_replacement` | the first host was ready without its columns | [restoring custody](restoring-custody.md) |
| `skipped_slot_numbers` | a confirmed payload could not be read after the skip | the same |
| `damaged_files` | a flipped bit was still there after 120 s | the same |
| `lagging_client` | all six members decided again, and four voted the other way | [three guards](deciding-once.md) |
| `missed_announcement` | 404 for confirmed payloads | the chain's decisions |
| `gateway_joins_first` | 404 among the answers | the same |
| `rejected_blob` | the put was confirmed in a blob that the chain had rejected | the same |
| `full_disk` | 404 for a synced verdict | 503 until the log is usable, and then the verdict |
| `slow_syncs` | 0 of 12 members were in time to vote | a wider margin from the first slot on |
| `idle_connections`, `largest_put` | 503 after 96 s | [one listener](listener.md), [fair shares](overload.md) |
| `costly_strangers` | 0.54 cores | [one listener](listener.md) |
| `first_seconds` | the first put's connection failed | the port answers from the moment that it opens |
| `stalling_peer` (40 nodes) | still held by its boot node after 60 s | [discovery](discovery.md#no-peer-is-waited-for) |
| `decoy_peers` (40 nodes) | it found its peers, but was ready when most of them had stopped | the same |
| `thin_view` (80 of 256) | nodes said "available" | the roll call counts who is known |
| `hung_disk` | never unhealthy in 40 s | a watch on each request, a queue of 32, and 10 s at a shutdown |
| `odd_announcements` | slot 2^32 was taken | 400; and late slots are taken |

`power_cut` passes there too, as the deployment had found, and `keys_and_overload` cannot start there. That `peers.json` is synced has
no case, since it would take a real power cut; it is written by the same `Folder::replace` as the verdict log.

None of this needs root. A full disk is `RLIMIT_FSIZE`, a hung one is a named pipe in place of a file, and slow syncs are three lines of
C in `LD_PRELOAD`.

## The simulator's chain

The `[chain]` table lets it skip slots, stall, and reach each node late, out of order or not at all. The client that joins a restarted
node may know less than it had told the last run. Three in four of the random runs now have such a chain, drawn with dice of its own,
so the rest of each seed's scenario is what it was.

With the [clock's guard](deciding-once.md) taken out, 6 of the first 150 runs fail, and so does `scenarios/faults/bad-chain.toml` at grid 64
(*simulated*). So the lab would now have found the double votes.

The first 600 with the guard had 18 failures, all false alarms. The lab's dishonest builder took its plan from the latest announcement to *arrive*, so
after a stall it published a blob that the scenario said was absent.

Since bands follow the network's size, only one run in twenty had a roll call, so another fifth now have 256 to 319 nodes. At 33c0ee6
all 2,000 pass, in 163 minutes of processor time. `slow-disks` passes there at full size on seeds 1, 2 and 3, with a committee p99 of
1,244, 1,322 and 1,284 ms (*simulated*). All 2,000 passed again at 52e69f7.

A stall or a lag costs the slots that it touches, by design. One cost is less obvious: MACs are bound to the latest slot number, so a
node whose client is two slots behind can neither repair nor serve validators until it catches up.
