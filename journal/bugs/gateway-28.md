# gateway-28: one IPv6 validator stopped every gateway whose host has no IPv6

**Showed.** A validator with only IPv6 joined. On a host without that family, puts and 404s became 503, no slot got a record, and the log
said nothing. `get --slot` failed too (real).

**Cause.** A reader bound `[::]` if any peer had an IPv6 address, and gave up if it could not.

**Fix.** It then binds `0.0.0.0`, and leaves those peers out. A failure of the host's own is logged as a warning.

**Test.** The case `host_without_ipv6`.

**Cost.** None.

**Found by.** A tester.
