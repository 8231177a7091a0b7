# puts-1: a restarted gateway gives 202 for a file that was never synced

**Showed.** A gateway was killed between the rename of a put's file and the sync of its folder. A repeat got 202, and a power cut then lost the put (real).

**Cause.** The next run took every name in the folder for durable.

**Fix.** It syncs the folder before it believes the names.

**Test.** `a_repeat_is_acknowledged_only_for_a_synced_file`.

**Cost.** One sync at a start with a queue.

**Found by.** A tester, on real processes.
