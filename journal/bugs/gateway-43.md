# gateway-43: a plain gateway refused a builder or a validator with the highest number

**Showed.** It answered 409 to a slot whose builder had the number 4294967295 (real).

**Cause.** It has no number, and used that one as its own when it checked the chain's keys.

**Fix.** Its registry has no owner.

**Test.** The case `edge_inputs`.

**Cost.** None.

**Found by.** A tester.
