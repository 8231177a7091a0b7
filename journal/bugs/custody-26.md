# custody-26: a band whose file could never be read was never repaired on a slow link

**Showed.** Reads of one file failed, and the node fetched most of that band in every slot and threw it away. It was unready for the 150 s of the run
(real).

**Cause.** A live slot interrupts a repair, which then saves part of the band. That save has to read the file, and failed rather than replace one that
might be sound.

**Fix.** The third such save in a row replaces the file.

**Test.** `a_band_that_can_never_be_read_is_replaced_part_by_part_in_the_end`.

**Cost.** A sound file that fails three such reads is replaced by the part that has been fetched, and the rest is fetched again.

**Found by.** A tester.
