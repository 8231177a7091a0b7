# archive-20: a start before the restore, or a second restore, hid lost puts

**Showed.** A lost put got 503 with `/health` 200 (real).

**Cause.** A slot's receipts left `data_dir` as soon as any archive had them, so that an operator could give them up there.

**Fix.** They stay. The archive gets the mark `reported/SLOT`, which a restore takes away with them. They are dropped only if they are gone while it stands.

**Test.** `a_lost_put_is_reported_after_an_early_start_and_after_each_restore`.

**Cost.** One object for each damaged slot.

**Found by.** A tester, on real processes.
