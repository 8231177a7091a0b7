# proofs-10: the example checker took nine kinds of proof that the specification refuses

**Showed.** The worst had more bytes after the payload's base64 padding. Others had loose hex or integers, an unknown field, or points of small order (real).

**Cause.** It left the format to Python's parsers and signatures to OpenSSL, which are all more lenient than the specification.

**Fix.** The format check of [proofs-1](proofs-1.md), and a refusal of a key or an R of small order.

**Test.** `tests/operator_cases/checkers_agree.py python`, and `tests/example-checker`.

**Cost.** None.

**Found by.** The review.
