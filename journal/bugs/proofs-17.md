# proofs-17: two checkers took a proof with two payloads

**Showed.** With a second `payload` before the true one, the light client and the example ended with status 0, and `larkspurd verify` refused (real). A caller whose parser keeps the first would have read bytes that were not proven.

**Cause.** Their parsers keep the last of two equal names, and the specification allowed that.

**Fix.** Both refuse a repeated name, and the specification demands it. The light client still takes `16.0` for a grid of 16, as the specification allows.

**Test.** `tests/operator_cases/checkers_agree.py`.

**Cost.** One more pass over the text.

**Found by.** A tester.
