# ports-7: a builder's last gateway cannot be removed by SIGHUP

**Showed.** With `builder.gateways` emptied, a builder off loopback logged an error and went on publishing for the removed gateway (real). On loopback it let everybody in.

**Cause.** A reload used the rule of a start, where an empty list is a mistake or means anybody.

**Fix.** A reload never opens the port. An empty list admits nobody, unless the port was open and may stay so.

**Test.** `removed_keys` in `tests/operator_cases`.

**Cost.** To open a builder that has a list takes a restart.

**Found by.** A tester, on real processes.
