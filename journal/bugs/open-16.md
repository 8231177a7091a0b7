# open-16: shared secrets are read at any file mode

**Showed.** A node starts with a JWT secret that every user of its host can read (real), and likewise with such API keys and TLS keys. The script in `docs/chain.md` made one. Also, after a restart a replayed datagram can spend its sender's budget.

**Cause.** Only a node's own key has its mode checked, since other programs share the rest. The filter of replays is kept in memory.

**Fix.** A process refuses, at its start and at a reload, a JWT secret, API key or TLS key that every user may read or write. A group may, which is how other programs, systemd and Kubernetes share one. Every command in the manual that makes a secret now runs under `umask 077`.

**Cost.** A node that was set up by the released script needs one `chmod`, and Kubernetes needs a `defaultMode`. The changelog has both.

**The replays do no harm.** A restart empties the senders' budgets with the filter, and the new run takes each recorded datagram once. So a replay spends only what its sender had spent already. After 300 replays a sampler got as many answers with a restart as without (simulated).
`replays_after_a_restart_cost_their_sender_no_answer` in `crates/protocol/tests/stories` shows that. Nothing was changed.

**Test.** `readable_secret` and `readable_gateway_secrets` in `tests/operator_cases`.

**Found by.** An independent check, by reading.
