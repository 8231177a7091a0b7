# archive-14: a source that was upgraded from 0cca2d5f could not fill a ledger

**Showed.** Each older slot whose blob had no payload stayed a gap at the follower (real).

**Cause.** That version kept nothing of such a blob, so its table has no proof.

**Fix.** If a source lacks the table, the follower commits to the empty bundle itself, and compares the header's ID with its chain's.

**Not covered.** No proof exists any more of another blob of which that version archived nothing. Such slots still need a copy of `slots/` from a trusted archive.

**Test.** `a_source_from_before_tables_were_kept_fills_a_ledger`.

**Cost.** Two small commitments for each table that no source gives.

**Open.** `a_source_from_before_tables_were_kept_fills_in_anothers_blob` shows what is not covered, and is marked. To take the source's word would let it cause a 404.

**Found by.** A tester, on real processes.
