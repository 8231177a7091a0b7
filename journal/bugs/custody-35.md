# custody-35: a flipped bit in a blob's label makes a restarted node say "unconfirmed" for a while

**Showed.** A bit flipped in the first 72 bytes of a confirmed blob's file while its node was down. After the restart the node said "unconfirmed" until
it had mended the file: for 0.2 s with one such file, and for 14 s of the last of five (real). Nothing was lost.

**Cause.** The listing gives such a file no label, so no confirmation is begun for it, and a slot with no entry reads as "unconfirmed".

**Fix.** A slot whose file is listed with no label answers "pending" until its load has decided. Such files, and those that look like another chain's
(custody-34), are read back before any blob is loaded for a handover. A confirmation of their slot is not given up while they wait, however many they are.

**Test.** `tests/operator_cases/flipped_labels.py`, and `no_blob_is_called_unconfirmed_while_its_damaged_file_waits_to_be_read`.

**Cost.** None was measured.

**Found by.** A tester, who attacked the fix of custody-34.
