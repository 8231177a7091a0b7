# gateway-73: errors of S3 lost their cause, and its library looked for credentials by itself

**Showed.** `begin-ledger` said only that the archive could not be reached, also for a wrong secret. A missing `AWS_ALLOW_HTTP` was a "builder error" (real). With no keys the library would ask the instance metadata service, and it ignores profiles (by reading).

**Cause.** The store's error was only logged, without its sources, and `begin-ledger` has no log. The variables went to the library unchecked.

**Fix.** The latest failure is kept with all its causes, for the log and for `begin-ledger`. The variables are trimmed and checked at the start. One source of credentials must be named, and the error says how to export a profile.

**Test.** `unfit_store`, `a_store_that_is_down_is_not_refused_and_its_own_words_are_passed_on`, and the tests of `s3.rs`.

**Cost.** An instance's role needs `AWS_METADATA_ENDPOINT`.

**Found by.** An independent check.
