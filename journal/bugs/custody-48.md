# custody-48: a restart raises the alarm for a confirmed blob whose custody is over

**Showed.** With `custody_s = 24`, a restarted node said "unconfirmed" of a blob that it had confirmed and then deleted (real). With an hour's custody it did not.

**Cause.** The fix of [custody-46](custody-46.md) resumes the twenty newest verdicts, whatever their age.

**Fix.** A slot is not resumed once more slots have followed it than `custody_s` has room for. That is counted as the deletion is, in slots and by no clock.
The node's own verdicts count too, since a client that lags has yet to name their slots.

**Test.** `restart_after_custody_ends`, and `no_confirmation_is_resumed_once_its_custody_is_over`.

**Cost.** A confirmation that was pending when its custody ended gets no outcome after a restart. Nobody owes that blob any more.

**Found by.** A tester.
