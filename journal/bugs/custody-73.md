# custody-73: replacing disks in turn lost blobs that the chain had rejected

**Showed.** Twenty blobs were voted "available", and the chain accepted none. Three validators then got new disks by the manual. Each said 200 after 6 s, and 16 of the blobs were gone (real, scaled down).

**Cause.** A rejected slot was repaired, but readiness did not wait for that.

**Fix.** A rejected slot whose file of columns is gone or damaged is *awaited* (`archive/backlog.rs`), until peers deny it or three attempts have found nothing. A run leaves an empty file for each slot that it saw without a blob, so a plain restart waits for none of those. To await every rejected slot lost: on an idle chain each restart would take minutes.

**Test.** `disks_that_are_replaced_in_turn_keep_rejected_blobs`, and `a_new_disk_on_an_idle_chain_gets_ready_whoever_is_there`.

**Cost.** A new disk needs 0.5 s more for each slot without a blob, or 1.3 s while one of its three peers is down (simulated). A rejected blob never counts in `lost_slots`.

**Found by.** A tester, on real processes.
