# archive-40: a slot that was given up under bb811bb2 is damaged again

**Showed.** A lost slot with a durable put was given up. After the upgrade its receipt was back, and health was 206 (real). It still was 15 s after a second removal, whether that came 4 s or 60 s later. A rerun showed that `reported/SLOT` had not been written. That script shortens only the validators' custody, so its gateway never sees an hour end. With a whole hour of decisions, another tester saw a second removal end the alarm within a second (real).

**Cause.** [archive-27](archive-27.md) gives an outcome its receipt back, unless `reported/SLOT` names it. bb811bb2 wrote no such mark. This version writes it once a check knows the slot's hour to be over, and only a removal after that lasts.

**Open.** Such an archive has the same objects as a live backup that lacks the payload, so no fix was found. To undo archive-27 would hide lost data, which is worse than a repeated alarm.

**Proof that no design avoids it.** In run A the operator gave the slot up under bb811bb2, by removing its receipts. In run B a backup of the live archive copied the put's outcome, and missed the slot's objects and receipts, and `data_dir` was lost or as in A. bb811bb2 recorded nothing of a removal, so the upgraded gateway finds the same objects in both. To keep silent hides a lost put in B, so A must raise the alarm too, until the operator says again that the slot is given up. To ask at the upgrade would only move that step.

**Test.** `a_slot_that_was_given_up_before_an_upgrade_stays_so`, which is marked. Its control gives the slot up again.

**Found by.** A tester, on real processes.

## An independent check

Model-labelled, by reading. It stands. Run B needs only a backup that is not atomic, which the manual allows. The outcome's age does not tell the runs apart, since a backup may be restored at any age, and a source can end the alarm only by supplying the slot, which A has no reason to have. The marked test is run A.
