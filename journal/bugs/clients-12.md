# clients-12: `follow` ends if a proxy says 404 while its gateway restarts

**Showed.** Behind nginx with a missing `error_page`, both clients exited with "does not lead to a Larkspur node" (real).

**Cause.** A foreign 404 was always final, which suits only a mistyped URL.

**Fix.** At a URL that has given a listing, it counts as an outage.

**Test.** `a_proxys_404_ends_following_only_at_an_unproven_url` in `crates/client`, and its twin in `stream.test.ts`.

**Cost.** A follower keeps trying a gateway that has been removed from its proxy for good.

**Found by.** A tester, on real processes.
