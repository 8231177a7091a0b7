# gateway-81: a source puts a false builder's signature into a follower's proofs

**Showed.** With one lying source and one honest one, a follower served a proof whose header had an altered signature, which a checker refuses. It still did after a restart without the liar (simulated). Payloads and 404s stayed right.

**Cause.** A manifest and a table from a source were checked by the header's ID, which does not cover the signature. The histories' builder signed with zeros, so no test could notice.

**Fix.** Both are checked against the builder's key in the chain's decision, and a source that fails is passed over. A get still works where that decision is lost, but nothing unchecked becomes evidence.
Archived evidence with a false signature counts as damaged, so it is fetched again and replaced. An archived table with one is not passed on. The histories' builder now signs.

**Test.** `a_source_cannot_put_a_false_signature_into_a_proof` and `a_false_signature_in_the_archive_is_replaced_and_never_passed_on`.

**Cost.** One signature is verified for each read of evidence. A table that is served also takes a read of its decision.

**Found by.** An independent check.
