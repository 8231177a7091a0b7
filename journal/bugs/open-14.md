# open-14: with `--votes-only`, a majority can prove bytes that were never published

**Fixed.**

**Showed.** Twelve of twenty validators vote for a blob that nobody published, and `verify --votes-only` exits with 0 (real).

**Cause.** The option takes a quorum's votes in place of the accepted header, and 60% may collude. The votes for a forged blob look exactly like those for a true one.

**Options.** A quorum above all who may collude refuses true proofs whenever they keep silent; see `journal/safe-defaults.md`. 

**Fix.** The option is gone from all three checkers, and so is `votesOnly`. The Rust library believed the votes too if `Trusted::header` was `None`, which now means that the chain accepted no header.

**Cost.** A script that gave the option must give `--header`.

**Test.** `majority_forgery`, `ground_randomness` for all three checkers, and the vector "none was accepted".

**Found by.** The project's own records.
