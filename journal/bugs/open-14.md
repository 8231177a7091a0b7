# open-14: with `--votes-only`, a majority can prove bytes that were never published

**Open.**

**Showed.** Twelve of twenty validators vote for a blob that nobody published, and `verify --votes-only` exits with 0 (real).

**Cause.** The option takes a quorum's votes in place of the accepted header, and 60% may collude. The votes for a forged blob look exactly like those for a true one.

**Options.** A quorum above all who may collude refuses true proofs whenever they keep silent; see `journal/safe-defaults.md`. Removing the option breaks scripts that follow the released changelog. Without the option, every checker demands the header.

**Test.** `votes_only_forgery`, which is marked.

**Found by.** The project's own records.
