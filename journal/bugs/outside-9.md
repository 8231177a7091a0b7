# outside-9: the doctor gives up on a busy boot node, and so passes a closed NAT

**Showed.** Three doctors asked one boot node at once. The one behind a closed NAT said `unknown` of `reachable`, `uplink` and `downlink`, and ended with status 0 (real, in one of four runs of `tests/at-home`).

**Cause.** A boot node loses requests while it serves another's load, and serves only two doctors' loads in 12 s. The doctor asked twice for a datagram, and for loads for 8 s.
A load that met the end of the budget was also judged by its first part, which may be a shaper's burst (by reading).

**Fix.** Once a boot node has answered, each check that cannot tell is repeated about every second, for two of those periods and a deadline. A load that is refused before a third of it is served is no measurement.

**Tried.** To discard every load that is cut short. Three doctors then cut each other's short in every period, and measured almost nothing (real, on a busy machine). Rates can still stay `unknown` while several doctors share a boot node.

**Test.** `a_boot_node_whose_budget_is_spent_is_asked_again_but_not_for_ever`, and `tests/at-home` as it was.

**Cost.** A check that no boot node ever serves takes 28 s to end as `unknown`.

**Found by.** CI.
