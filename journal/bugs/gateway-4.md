# gateway-4: an S3 folder marker killed the keeper silently

**Showed.** A bucket had an empty object `slots/`, as S3 consoles make for a folder. A task panicked, puts got 503, and `/health` stayed 200
(real).

**Cause.** `Archive::list` cut the folder and a slash off each name by length, and the marker is shorter than that. Nobody watched the
keeper's task.

**Fix.** A name that is not below the folder is passed over. That a panic in a long-lived task ends the process is the fix of runtime-8.

**Test.** `a_folder_marker_in_the_store_does_not_stop_the_gateway`, and the case `folder_marker`.

**Cost.** None.

**Found by.** The review.
