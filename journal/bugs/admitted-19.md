# admitted-19: a NAT that filters by IP address alone passes as reachable

**Showed.** Behind a NAT that lets in any host to which the node has sent, the node voted and gave no warning, although no reader can reach it. `doctor` did find the port closed before the node ran (real, in network namespaces).

**Cause.** A running node counts as reached when a peer's hello comes from another port. It has sent to every validator and to its boot nodes, so none of them is a stranger to that NAT.

**Fix.** A node has a boot node send to its port before it sends anything from there. If that does not get in, and peers then do, it warns for the rest of the run. A tester found that a boot node which was down used up the time for this, so the quickest is asked.
Another found that this said nothing in a home with an IPv6 address to which no boot node could send. Such an address now counts neither way, as in `doctor`.

**Open.** That needs a NAT that has forgotten the last run, so it is skipped within ten minutes of one. A node that runs, or has just run, has sent to every host that would help it. It then gets the same datagrams from them behind
this NAT as behind a forwarded port, so no check can tell the two apart. Keeping the warning on disk would only move the error: it would then outlast the restart that follows a repair.

**Test.** `nat_by_address` and `nat_by_address_with_ipv6` in `tests/operator_cases`. `nat_by_address_restarted` is expected to fail.

**Cost.** A start after a long stop takes three more round trips, or up to 6 s if the port is closed or no boot node answers. A port that is forwarded between the start and the first peer's hello gets a false warning, and so does
a node that is open only in an IP family which no boot node has.

**Found by.** The project's own records.
