# outside-15: a public host sent into its private network from its public address

**Found by.** A tester, on real processes, before any release.

**Showed.** Public hosts had a second interface in a private network that drops foreign sources, as clouds and WireGuard do. A validator there, which they listed in `discovery.peers_file`, had no peer and never
voted. As a boot node it introduced nobody. At 4bc85499 all met and voted (real, in network namespaces).

**Cause.** All but answers [left from the announced address](../hosts-and-firewalls.md#which-address-a-datagram-leaves-from), whatever the route, and discv5's socket was bound to it.

**Fix.** From a public address to a private one the system chooses the source, unless that peer has asked at another. discv5 keeps the socket on every address if a private boot node is reached from another address than the announced one.

**Test.** `private_side` in `tests/operator_cases`.

**Cost.** On such a host discovery cannot also answer from a second public address, as at 4bc85499.
