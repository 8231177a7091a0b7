# outside-14: a node sent no hello in an IP family that its discovery lacked

**Found by.** A tester, on real processes, before any release.

**Showed.** A dual-stack node with `discovery.listen = "0.0.0.0:9301"` never met a validator that had only IPv6, and logged nothing. With an IPv6 address there it
never met one that had only IPv4. At 4bc85499 it met all (real, in network namespaces).

**Cause.** Hellos had [moved to discovery's port](../hosts-and-firewalls.md#firewalls), and the port that the system had chosen was closed, whatever discovery's sockets could reach.

**Fix.** That port stays for an IP family that discovery lacks, and where only discovery is on the loopback interface.

**Test.** `discovery_in_one_family` in `tests/operator_cases`.

**Cost.** Behind a stateless firewall, discovery must listen in each family that the node uses, as it does by default.
