# proofs-11: the Rust checker took arrays in place of objects

**Showed.** `larkspurd verify` took a proof whose header or votes were arrays of their fields, which the light client refused (real). No wrong bytes were proven.

**Cause.** Serde's derived readers take a sequence for any struct.

**Fix.** `json::Object` reads only a map, and wraps each object of a proof.

**Test.** `tests/operator_cases/checkers_agree.py rust`, and the vector "a vote as an array".

**Cost.** None.

**Found by.** The review.
