# puts-20: a folder from amid a slot's offers leads to a second copy

**Showed.** `data_dir` was copied between two offers for one slot, and restored. A repeat of the second put, before that slot was decided, was published again (simulated).

**Cause.** `look_back` took the trails of the last slot for whole if their file was there, except for a recalled durable put.

**Fix.** `look_back` counts the last offer of earlier runs as one that may have been of any payload, as gets do already.

**Test.** `a_folder_from_amid_a_slots_offers_leads_to_no_second_copy`.

**Cost.** After a restart amid offers, a new put waits for the decisions on the slots in which those still stand, unless it can join them. On a chain that decides late, that is one more delay.

**Found by.** Reading.
