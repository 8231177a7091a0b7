# open-16: shared secrets are read at any file mode

**Showed.** A node starts with a JWT secret that every user of its host can read (real), and likewise with such API keys and TLS keys. The script in `docs/chain.md` made one. Also, after a restart a replayed datagram can spend its sender's budget.

**Cause.** Only a node's own key has its mode checked, since other programs share the rest. The filter of replays is kept in memory.

**Partly fixed.** Every command in the manual that makes a secret now runs under `umask 077`.

**Open.** To refuse such files would stop every node that was set up by the released script, and those whose container mounts its secrets readable by all.

**Test.** `readable_secret` in `tests/operator_cases` is expected to fail.

**Found by.** An independent check, by reading.
