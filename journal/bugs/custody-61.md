# custody-61: a blob that a later validator had confirmed could not be read from it

**Showed.** Three validators replaced three others, which then stopped. A newcomer said `confirmed` of an old slot, and a read through that very node failed (real).

**Cause.** Readers, repairs and downloads asked only the slot's own validators, and nodes dropped anybody else's answers about that slot.

**Fix.** A reader's last resort is every node that it knows. Repairs and late downloads of an accepted blob seek holders too, and a validator of any set may answer them.

**Test.** The three tests of a holder of a later set, in `crates/store/tests/repairs/ways.rs`.

**Cost.** A search asks up to 1,024 validators for one datagram each. A node of an earlier version still drops such a holder's answers.

**Found by.** A tester, on real processes.
