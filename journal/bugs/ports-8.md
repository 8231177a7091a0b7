# ports-8: a gateway sends its API key in the clear

**Showed.** With `http://follower:KEY@HOST` in `gateway.nodes` or `archive.sources`, a gateway started and sent the key (real).

**Cause.** Only keys that came in were checked for TLS.

**Fix.** The configuration is refused if a URL with a user or a password is neither `https` nor on loopback, unless `http.plaintext` is set. That covers `gateway.nitro.ethereum`, and a node with no scheme.

**Test.** `a_password_leaves_the_host_only_in_tls` in `crates/node`.

**Cost.** A gateway with such a URL on a private network needs `http.plaintext = true`.

**Found by.** An independent check, on real processes.
