# archive-33: a new gateway renamed an archive that it could not read

**Showed.** A standby started while the store's old objects could not be read. Afterwards the first gateway took the archive for another, and confirmed nothing (real).

**Cause.** An unreadable `identity` is replaced, and a gateway with no notes draws a new one.

**Fix.** The others know the archive by the mark of its old identity, as [archive-1](archive-1.md) describes.

**Test.** `an_archive_that_a_newcomer_has_renamed_stays_in_use`.

**Cost.** Each of their checks then takes a second read.

**Found by.** A tester, on real processes.
