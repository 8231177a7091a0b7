# archive-15: an S3 prefix with `~` or `ü` was stored under another name

**Showed.** With `s3://bucket/zürich` all objects lay under `z%C3%BCrich/`, so a backup of the prefix was empty (real, with a mock of S3).

**Cause.** The library percent-encodes a prefix that it is given as text.

**Fix.** The prefix is used as it is written. If objects lie under its encoded form, that is used as before, and the log names it. To refuse such prefixes would have stopped gateways that work.

**Test.** The case `odd_s3_prefix`.

**Cost.** One listing at the start, for such a prefix only.

**Found by.** A tester, on real processes.
