# security-20: an API key in a URL was printed and logged

**Showed.** With a key as the password in a URL, and a server that was down, `put` printed the key, and a gateway with that URL in `gateway.nodes` logged it (real).

**Cause.** The client's errors had the URL as it was given.

**Fix.** They leave out its user and password.

**Test.** `key_in_a_url`.

**Cost.** None.

**Found by.** A tester.
