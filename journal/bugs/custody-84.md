# custody-84: old folders agreed that a keeper's slots had expired

**Showed.** Custody had been lengthened. While one of four validators was cut off, two got folders from before that, and the fourth a new disk. The two said *expired*, so the fourth was ready without
the keeper's older accepted slots, once that was back and had served the newer ones (in virtual time).

**Cause.** Peers' *expired* was final, although a keeper had been silent ([custody-70](custody-70.md)).

**Fix.** When lines come that had met silence, a node of a small network sets aside, once, the denials that did not come from all. That includes those which showed an expiry.
To wait for every validator lost: one stopped peer would keep all others unready after each lengthening.

**Test.** `old_folders_that_agree_on_an_expiry_ask_again_when_a_keeper_is_back`. Without the fix it lacks 35 slots. With only 20 older slots it passed, since those came while the newer ones did.

**Cost.** One more attempt.

**Found by.** A tester, by reading.
