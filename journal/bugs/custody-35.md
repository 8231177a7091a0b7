# custody-35: a flipped bit in a blob's label makes a restarted node say "unconfirmed" for a while

**Showed.** A bit flipped in the first 72 bytes of a confirmed blob's file while its node was down. After the restart the node said "unconfirmed" until
it had mended the file: for 0.2 s with one such file, and for 14 s of the last of five (real). Nothing was lost.

**Cause.** The listing gives such a file no label, so no confirmation is begun for it, and a slot with no entry reads as "unconfirmed".

**Open.** It was found too late for a fix to be tested. A slot that is listed with no label should answer "pending".

**Test.** `tests/operator_cases/flipped_labels.py`, which is marked.

**Found by.** A tester, who attacked the fix of custody-34.
