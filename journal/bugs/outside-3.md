# outside-3: nginx held votes back past their deadline

**Showed.** Through nginx with TLS and its default settings, events came only when 4 KB had gathered (real).

**Cause.** The stream did not say that it must not be buffered.

**Fix.** It sends `X-Accel-Buffering: no` and `Cache-Control: no-transform`.

**Test.** `votes_through_nginx`.

**Cost.** None.

**Found by.** An independent check against outside services.
