# archive-27: an outcome stood for a payload that a backup lacked

**Showed.** A live archive was copied under durable puts, and restored without `data_dir`. Repeats were answered `published`, and after custody their gets had 503, with no alarm (real).

**Cause.** The copy reached `puts/` later than `blobs/` and `kept/`. A repeat trusted the outcome alone, and nothing held outcomes against receipts.

**Fix.** A repeat reads the payload and its receipt from the archive first, and otherwise is confirmed anew. The round of outcomes gives each published put its receipt back, so the payload is mended or reported.

**Test.** `an_outcome_without_its_payload_confirms_no_repeat` and `an_outcome_without_its_payload_is_reported`.

**Cost.** A repeat reads its segments, and the round one more object for each outcome. The status of a lost put stays `published`.

**Found by.** A tester, on real processes.
