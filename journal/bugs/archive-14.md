# archive-14: a source that was upgraded from 0cca2d5f could not fill a ledger

**Showed.** Each older slot whose blob had no payload stayed a gap at the follower (real).

**Cause.** That version kept nothing of such a blob, so its table has no proof.

**Fix.** If a source lacks the table, the follower commits to the empty bundle itself, and compares the header's ID with its chain's.

**Not covered.** No proof exists any more of another blob of which that version archived nothing. Such slots still need a copy of `slots/` from a trusted archive.

**Test.** `a_source_from_before_tables_were_kept_fills_a_ledger`.

**Cost.** Two small commitments for each table that no source gives.

**Open.** `a_source_from_before_tables_were_kept_fills_in_anothers_blob` shows what is not covered, and is marked. To take the source's word would let it cause a 404.

**Proof that no design avoids it.** A follower has its chain's decision, which is a header's ID, and a source that it does not trust.

1. In run A the source sends the blob's true table. Nobody has kept the columns or the manifest that lead from it to the header.
2. In run B the blob lists one more payload, and the source leaves that out.
3. Both tables come with a header's ID that the follower cannot open, so it cannot tell the two apart.

To take the table gives a wrong 404 in B, so A keeps its gap. The data that would prove it no longer exists. A certified root would do, where settlement was running. 0cca2d5f had no settlement, so no slot of the marked history has one.

**Found by.** A tester, on real processes.

## An independent check

This judgement is model-labelled, and was made by reading.

**It stands,** and the marked test lies inside it. Step 1 must also say that nobody has all of the blob's payloads, since a follower could commit to those again, as it does to the empty bundle.
It is the same limit as [gateway-19](gateway-19.md): after the hour, nothing can be checked of which nobody kept the evidence.
