# verdict-29: two hellos from each colluder made the whole committee miss

**Showed.** With those added to `ruthless`, none of 144 members was on time (simulated, full scale).

**Cause.** The answers took a tenth of every honest uplink ahead of all data, for as long as they were asked for.

**Fix.** They go first for [a burst only](../addresses.md#hellos-go-first-for-a-burst-only). All 128 members were then on time, with a p99 of 3,163 ms, and hellos took 97 kB of an uplink
(simulated, full scale). That run had later streams, another seed, and hellos at the same rate for half as long. With 256 nodes, 2.4 s of them took 111 kB, where a tenth is 750.

**Test.** `hellos_get_one_burst_of_a_busy_uplink_and_then_a_trickle`. No scenario in CI shows it, since at grid 64 the uplinks have room.

**Cost.** Under this attack, an honest stranger waits for its hello until the uplink is free.

**Found by.** An independent attack.
