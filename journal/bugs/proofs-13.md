# proofs-13: the checkers mixed up a refused proof and the user's own trouble

**Showed.** The light client ended with status 1 for a `--validators` file that is not JSON, and with a stack trace on a full disk. `larkspurd verify` ended with status 2 for a malformed proof (real).

**Cause.** One reader of JSON served for the proof and for the trusted set, and nobody waited for the write.

**Fix.** A bad proof is status 1 in both, and all else status 2.
The tester also saw that a proof holds with another key and signature in place of the builder's. That proves no other bytes, and the specification now says that a proof does not show who built a blob.

**Test.** `tests/operator_cases/checkers_exit_status.py`.

**Cost.** None.

**Found by.** A tester.
