# proofs-5: a commitment had a proof that held, and a gateway answered 404 for it

**Showed.** For bytes that a blob has and its table does not list, such as the first 100 of a payload, `verify` said "published", the light client read them, and a gateway said 404 (real programs, scripted network).

**Cause.** "Published" had two meanings. Proofs and readers went by the place, and gateways by the table.

**Fix.** It now means listed, everywhere. A proof carries the table's columns unless its own first column has the table, and all three checkers look the payload up. So does the light client's `get`.
A gateway confirms a put only if those columns can be proven too, and archives them under a receipt of their own.
The other way was to have gateways go by the place. It lost because a gateway could then never deny a made-up commitment once the blob's hour is over.

**Test.** `tests/operator_cases/unlisted_payload.py`, `tests/operator_cases/proof_from_the_archive.py`, and vectors.

**Cost.** A change of format. A proof grows by a column, up to 128 KiB, and an archive by up to 512 KiB for each slot with a put (derived). A builder who spoils the table's columns has the puts offered again.
Earlier archives may lack those columns. They are fetched for the last hour. An older put beyond its blob's first segment keeps its bytes and its old proof, which the checkers end with `no_table`. See [proofs-18](proofs-18.md).

**Found by.** The review.
