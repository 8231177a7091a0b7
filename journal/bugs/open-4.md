# open-4: a gateway cannot get a certificate or listings that it lacks from its sources

**Showed.** A gateway that never heard a slot's shares, or lost its listings after their hour, answered 425 or 410 for good, beside a source that had both (real).

**Cause.** Sources gave only parts of blobs.

**Fix.** `/v1/history` has the parts `root`, `listings` and `handover`. A gateway asks for one when a client needs it, or when its archive's rounds find it damaged, and archives it. A certificate must be signed by a term that the gateway's own chain has named, and listings must have its root. A slot gets 410 only once every source says that it lacks it, and 503 until then, since a relay gives up at a 410.

A term that had expired before the gateway was told of it stayed unknown, since it was dropped before it could be archived. It is now archived like any other, and the guide has the consensus client post such terms, as it does old decisions. No source can stand in for a client that does not: anybody can make up a term, even one that hands over to a true one.

But a proof needs only true listings, and no term. A gateway with sources now finds them in every blob of the last hour itself, and gives the proof if a source shows that their root was signed. That source's word decides only whether a true proof is given.
For an older slot the client adds `?slot=N&root=ROOT`, with the root that its contract has. A source's listings count if they have that root, and are not archived. An expired term's proof is of use only in a contract that has the root, so whoever needs one can name it. `relay COMMITMENT` does so by itself, if the commitment names its slot.

**Test.** The cases `settlement_from_sources`, `settlement_objects` and `settlement_of_an_unknown_term`. The last used to withhold a term that had not expired, which no sound gateway can pass. Its term now really expires, and is then posted. The case `settlement_of_an_unposted_term`, whose client posts no expired term, checks both ways.

**Without that root, an older slot still gets no proof,** and cannot from a source that lacks the blob. A root covers every payload of its blob, so a gateway can check a source's listings only by the whole blob or by the term's signature. After the hour a source need not have the blob. Nothing that the gateway's own chain has told it depends on the old term: a term has no hash of the one before, and a decision names none.
So a true term with true listings and a made-up term with false ones look alike, and to serve either lets a source give false proofs.

**Cost.** Each request for something that is lacking goes on to the sources. A silent source delays a 425 by 2.5 s, and other refusals by 10 s. With sources, the proof of an unknown Keccak commitment first makes a get.

**Rejected.** To have the gateway read the contract's root itself would give every gateway an Ethereum node and a contract to configure, and there may be several contracts. To compute old listings from the blob needs a source that keeps everything, and 32 MiB in place of at most 147 kB.

**Found by.** The project's own review.
