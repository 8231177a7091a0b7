# custody-48: a restart raises the alarm for a confirmed blob whose custody is over

**Showed.** With `custody_s = 24`, a restarted node said "unconfirmed" of a blob that it had confirmed and then deleted (real). With an hour's custody it did not.

**Cause.** The fix of [custody-46](custody-46.md) resumes the twenty newest verdicts, whatever their age.

**Open.** Nothing has been tried yet. It could resume only slots that are still in custody.

**Test.** `restart_after_custody_ends`, which is marked.

**Found by.** A tester.
