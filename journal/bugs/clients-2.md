# clients-2: TypeScript drops a URL's path, and takes a proxy's 404 for a denial

**Showed.** With a gateway at `http://HOST/da`, `isNotFound` was true of a confirmed payload.

**Cause.** `new URL(route, base)` drops a last segment that has no slash. Both clients believed any 404.

**Fix.** `Api` ends its base with a slash. In both clients, and so in the relay, a 404 or 410 counts only with the node's own body. Any other is a `ForeignDenial`, or `ClientError::Foreign`. Rust's `put` also refuses a commitment of the other kind.

**Test.** "a proxy's 404 denies nothing" and "a URL's path and key are used"; `not_found_takes_every_gateway` and `a_generic_put_takes_no_keccak_commitment`.

**Cost.** A proxy that replaces the bodies of 404s now makes errors of them.

**Found by.** A tester, on real processes.
