# archive-30: a redirect from the store's proxy counted as a write

**Showed.** The store died behind a proxy that redirected to a status page. A put got 200, and the bucket never had it (real).

**Cause.** The S3 library follows redirects. A 303 turned the write into a read of that page, which had an ETag. Reads took the page for a damaged object.

**Fix.** An answer that comes from another URL than the one asked is a failure. The library has no setting for redirects, and a client of our own would have dropped its `AWS_*` options.

**Test.** `a_redirect_is_no_write_and_no_object`.

**Cost.** A store that redirects reads no longer works. A proxy that itself answers a write with 200 and an ETag still passes for a store.

**Found by.** A tester, on real processes.
