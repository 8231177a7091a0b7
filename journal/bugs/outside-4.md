# outside-4: SIGHUP ended a node without a word

**Showed.** A certificate hook's SIGHUP killed the process (real), and systemd counts that as a clean end, so it would have stayed down.

**Cause.** Only SIGINT and SIGTERM had handlers.

**Fix.** SIGHUP reloads what can change at run time, and the user's signals are ignored. The unit has `ExecReload` and `Restart=always`.

**Test.** `hangup_reloads`.

**Cost.** None.

**Found by.** An independent check against outside services.
