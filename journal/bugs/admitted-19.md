# admitted-19: a NAT that filters by IP address alone passes as reachable

**Showed.** Behind a NAT that lets in any host to which the node has sent, the node voted and gave no warning, although no reader can reach it. `doctor` did find the port closed before the node ran (real, in network namespaces).

**Cause.** A running node counts as reached when a peer's hello comes from another port. It has sent to every validator and to its boot nodes, so none of them is a stranger to that NAT.

**Open.** No fix was built. A probe needs a willing host to which the node has never sent, and the protocol has none. One at the start, before the first hello, was considered: the NAT remembers the last run
for minutes, so a restart would pass it, and its failure could never be cleared. Run `doctor` with the node stopped, and forward the port.

**Test.** `tests/operator_cases/nat_by_address.py`, which is expected to fail.

**Cost.** Such a custodian serves validators, and not gateways or light clients on other hosts.

**Found by.** The project's own records.
