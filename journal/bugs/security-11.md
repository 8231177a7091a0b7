# security-11: `doctor` passed when no boot node answered

**Showed.** With all UDP blocked, its checks of the network were "unknown", and its status was 0.

**Cause.** Silence from every boot node counted as a check that could not be made.

**Fix.** If boot nodes are named and none answers, `reachable` fails, and says what to try.

**Test.** `tests/operator_cases/doctor_without_udp.py`.

**Cost.** None.

**Found by.** A tester.
