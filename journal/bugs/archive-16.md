# archive-16: a mistyped location became a local folder

**Showed.** `s3:/bucket/x` and `~/archive` made folders named `s3:` and `~` (real).

**Cause.** All text without `://` counted as a folder.

**Fix.** A location is refused if it begins with `~`, `$` or `s3//`, or has a colon in its first part. The log names the location at the start.

**Test.** `every_mistake_is_refused_with_its_key`.

**Cost.** An archive in a folder of such a name needs `./` before it.

**Found by.** A tester, on real processes.
