# proofs-15: a field that a later node adds broke `get --slot` and gateways

**Showed.** Through a node whose answers had one more field, `get --slot` said that it "gave a wrong answer" (real). The specification says that a reader should ignore such fields.

**Cause.** The client read answers with the types of the configuration and the chain interface, which refuse unknown fields.

**Fix.** If that fails, it reads the answer again without the fields that it does not know.

**Test.** `tests/operator_cases/newer_node.py`.

**Cost.** None. An answer of over 2 MiB is still read strictly, to bound memory.

**Found by.** The review.
