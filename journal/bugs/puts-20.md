# puts-20: a folder from amid a slot's offers leads to a second copy

**Showed.** `data_dir` was copied between two offers for one slot, and restored. A repeat of the second put, before that slot was decided, was published again (simulated).

**Cause.** `look_back` takes the trails of the last slot for whole if their file is there, except for a recalled durable put.

**Open.** If `look_back` always counts the last offer of earlier runs as unknown, the test passes, and so do the stories of puts and 30 seeds of `put_model`. That changes the first puts after every restart, and has not been run on real processes.

**Test.** `a_folder_from_amid_a_slots_offers_leads_to_no_second_copy` is expected to fail.

**Found by.** Reading.
