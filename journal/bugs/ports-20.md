# ports-20: doctor passes a secret that the node refuses

**Showed.** With a `jwt.hex` of mode 644, `doctor` exited with 0 and `node` did not start (real).

**Cause.** Only the start of a process checked the modes.

**Fix.** `doctor` refuses the same files with the same error. It passes over a file that it cannot see.

**Test.** `tests/operator_cases/readable_gateway_secrets.py`.

**Cost.** None.

**Found by.** A tester, on real processes.
