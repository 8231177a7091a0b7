# gateway-71: a store that ignores `If-None-Match` let the ledger be rewritten

**Showed.** On such a store `begin-ledger` moved the origin from 0 to 1000, and a gateway ran with no warning. On one that answers such puts with 501, a put waited 64 s for its 503, while `/health` said 200 for 70% of the time (both real, with a stand-in for S3).

**Cause.** Nothing tested the condition. The probe was a plain write, and any success ended the report of a failure.

**Fix.** No origin or record is written until the store has refused a second write of the object `once`. A store that takes three, or fails three between good probes, is refused. `begin-ledger` and a plain gateway then end.
A validator does not, and nor does a gateway whose store was down at the start: they report a failing archive, refuse puts, and test again in each slot.
Any failed write now shows for two slots, which is longer than the pause before its repeat. That covers stores that fail only some names or sizes.

**Test.** `unfit_store`, `a_store_that_cannot_write_once_gets_no_origin_and_stays_failing` and `writes_that_fail_for_some_names_show_without_a_break_until_they_have_stopped`.

**A second fix.** A tester had a store stop honouring the condition under running gateways. A record with confirmed puts was overwritten, and they got 404 with no alarm (real).
The store is now tested in every slot, at the cost of a write. A record that does not list a put with a receipt is put right while a gateway has the true one, and otherwise counts as damage and stops all 404s.
The tests are `a_store_is_refused_while_it_replaces_objects` and `a_record_that_is_overwritten_denies_no_confirmed_put`.

**Cost.** A plain gateway whose store is down starts up to 5 s later. `/health` says 206 for 24 s after a single failed write.

**Found by.** An independent check.
