# gateway-57: a busy client's uploads keep a quiet client's put out of every slot

**Showed.** With two builders that take turns and an uplink of 25 Mbit/s, one client kept 14 small puts waiting. Another's put of 30% of a blob got 503 after 64 s. That was so in two runs of three, and in one of ten with other sizes. On c5ff08ec it took 21 to 44 s, and was refused once under a heavier load (real, scaled down).

**Cause.** By reading, the lanes that mended [gateway-53](gateway-53.md) are first come, first served, and each client's turn is half a blob. The quiet put starts too late for each builder. The fix stays, since without it a burst of puts all fail.

**Open.** Nothing has been tried yet. The lane could go to the client that has uploaded least to this builder.

**Test.** `a_quiet_clients_upload_is_in_time_beside_a_busy_ones`, which is marked. It is in virtual time, since the real case depends on the order of the uploads.

**Found by.** A tester.
