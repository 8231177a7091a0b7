# archive-36: a mistyped URL in `gateway.nodes` was accepted

**Showed.** A gateway started with `htps://`, or with a space before or after a URL (real).

**Cause.** Such a URL was parsed only when it was used.

**Fix.** The configuration is refused.

**Test.** `a_mistyped_url_is_refused`.

**Cost.** None.

**Found by.** A tester's lead.
