# gateway-59: on a narrow link to the store, requests time out together

**Showed.** With 10 Mbit/s from S3, one key kept 64 gets of 1 KB payloads going, after their custody. Of its 108 gets, 78 ended in 503. So did 15 of a quiet key's 30 gets, and 6 of its 30 puts. The log called an intact slot damaged.
With 8 at once, all got 200 (real, with a stand-in for S3). With 0.7 Mbit/s to S3, three of four small puts got 503, although they were in the accepted blob (real, scaled down). That breaks G2, G7 and G11 of [the promises](../../tools/promise-check/storm/promises.md).

**Cause.** Up to 64 requests of 512 KiB run at once, and each has 10 s. So under 27 Mbit/s they share the link, and all miss. A request that has timed out runs on, and its repeat adds to the load. Each timeout counts
as a failure of the archive, so every key's puts are refused. Two timeouts and a good probe, which is tiny, count as an object that cannot be read. Gets of one segment share no read, and the turns are not shared out by key.

**Fix.** A request's timeout now grows with its length, by a second for every 4 KiB. At most 16 large requests run at once in each direction, so each has that rate on a link of 0.53 Mbit/s (derived). Small requests have turns of their own and keep
their 10 s, so a store that is down shows as soon as before. Reads of one segment are one request, so an object that hangs holds one turn. Gets take their turns by key, and one key has at most twelve. A request to S3 that has timed out is ended.

**What failed.** A window on the bytes in flight was tried. It began at one segment, grew while requests were quick, and shrank when they were slow. The puts' case passed, but 14 of the quiet key's 28 gets still failed.
A tester then showed new 503s where there had been none: for 20 of 48 gets on a far but wide path, where the window never grew, and for 3 of 3 gets of a sound payload beside one object whose reads hung (real). So it was not kept.
A timeout on the gaps between bytes was not built: the library shows no progress of an upload.

**Test.** In `archive/tests.rs`: `requests_that_share_a_narrow_link_do_not_time_out_together`, `a_quiet_party_does_not_wait_for_a_busy_ones_reads_on_a_narrow_link`, `writes_that_share_a_link_of_under_one_megabit_all_succeed`, and for the two ways in which the window failed,
`a_far_but_wide_path_carries_a_whole_blob_in_a_few_round_trips` and `reads_of_one_segment_are_one_request_so_one_that_hangs_holds_up_no_other` (all simulated).

**Cost.** A segment whose reads hang is called unreadable after 276 s, and not 20. A get turns to the custodians after 2 s, as before.

**Found by.** A tester.
