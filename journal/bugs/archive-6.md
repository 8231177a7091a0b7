# archive-6: `everything` dropped the proofs of listings

**Showed.** After its hour, the listing of a blob with no payloads had no proof (real).

**Cause.** The receipt `all` owed only payloads.

**Fix.** It now owes the evidence and the first segment too. Where no payload needs those, the receipt `table` says so. Slots that earlier versions copied are therefore not taken for damaged.

**Test.** `everything_keeps_the_proof_of_a_blob_that_lists_nothing`.

**Cost.** The evidence and one segment for each such blob.

**Found by.** A tester, on real processes.
