# outside-9: the doctor gives up on a busy boot node, and so passes a closed NAT

**Showed.** Three doctors asked one boot node at once. The one behind a closed NAT said `unknown` of `reachable`, `uplink` and `downlink`, and ended with status 0 (real, in one of four runs of `tests/at-home`).

**Cause.** A boot node loses requests while it serves another's load, and serves only two doctors' loads in 12 s. The doctor asked twice for a datagram, and for loads for 8 s.
A load that met the end of the budget was also judged by its first part, which may be a shaper's burst (by reading).

**Fix.** Once a boot node has answered, each check that cannot tell is repeated every second, for two of those periods and a deadline. A load of which any part is refused is no measurement.

**Test.** `tests/at-home` demands all six rates, which are more than one period's budget.

**Cost.** A check that no boot node ever serves takes 28 s to end as `unknown`.

**Found by.** CI.
