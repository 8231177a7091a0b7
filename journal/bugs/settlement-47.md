# settlement-47: a contradiction of an expired term replaces it

**Showed.** An expired term was posted again with another expiry. That got 200, and the gateway then served another ID for the term (real).

**Cause.** A new term was compared only with those that had not expired. Since [open-4](open-4.md) a gateway also serves the expired ones, and the last to be posted won.

**Fix.** It is compared with every term that the chain has named to this run, and gets 409.

**Test.** `a_term_stays_final_once_it_has_expired`, in `crates/signers`.

**Cost.** None. As with any term, a process that has restarted believes the first that its client posts.

**Found by.** A tester, on real processes.
