# archive-32: a cache repeated a 404 for a confirmed put

**Showed.** Behind Varnish with no configuration, a get before a put made the get after it 404. A dead gateway's `/health` stayed 200 (real).

**Cause.** HTTP lets a cache keep a 200 or 404 that has no `Cache-Control`.

**Fix.** Every answer has `no-store`, unless its route sets that header.

**Test.** `no_cache_may_keep_an_answer_unless_its_route_says_so`.

**Cost.** A cache no longer keeps payloads either, unless it is told to.

**Found by.** A tester, on real processes.
