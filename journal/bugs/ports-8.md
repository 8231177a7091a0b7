# ports-8: a gateway sends its API key in the clear

**Showed.** With `http://follower:KEY@HOST` in `gateway.nodes` or `archive.sources`, a gateway started and sent the key (real).

**Cause.** Only keys that came in were checked for TLS.

**Fix.** The configuration is refused if a URL with a user or a password is neither `https` nor on loopback, unless `http.plaintext` is set. That covers `gateway.nitro.ethereum`, and a node with no scheme.

**The JWT.** A consensus client on another host could send its tokens without TLS, and anybody on the path could use one for a minute. Such calls now get 401, unless `http.plaintext` is set. The caller's address decides, so a node with a public port and a local client needs no change.

**Test.** `a_password_leaves_the_host_only_in_tls` in `crates/node`, and the case `token_in_the_clear`.

**Cost.** A gateway with such a URL on a private network needs `http.plaintext = true`.

**Found by.** An independent check, on real processes.
