# security-6: a stranger's questions crowded out a newcomer's

**Showed.** Beside a stranger who asked the time 3,000 times a second, a newcomer got 0 answers to 50 questions (real).

**Cause.** The node slept 3 ms after each answer, and all askers share discv5's queue of 30 events.

**Fix.** It never sleeps. The meter of [security-2](security-2.md) limits what is sent, and requests to dial a third party have a count for each slot.

**Test.** `tests/operator_cases/crowded_questions.py`, with and without `peers`.

**Cost.** A stranger who draws more than a quarter of the uplink still takes answers from others, in proportion.

**Found by.** The review.
