# archive-17: one spoilt or padded column kept a confirmed put from every follower

**Showed.** The source served and proved the put, and its follower gave 503 for good (real gateways, with a scripted builder).

**Cause.** A segment was refused if any of its columns failed, though the put needed only its own.

**Fix.** If no source gives a sound segment, the columns that are needed are fetched as the new part `column-N`, and archived singly, with receipts. To keep the whole segment with a mask would have let unchecked bytes reach older readers, who could deny a payload by them.

**Test.** `a_spoilt_column_keeps_no_other_from_followers`.

**Cost.** The source must be upgraded too. A segment that no source has takes one more request.

**Found by.** A tester, on real processes.
