# admitted-19: a NAT that filters by IP address alone passes as reachable

**Showed.** Behind a NAT that lets in any host to which the node has sent, the node voted and gave no warning, although no reader can reach it. `doctor` did find the port closed before the node ran (real, in network namespaces).

**Cause.** A running node counts as reached when a peer's hello comes from another port. It has sent to every validator and to its boot nodes, so none of them is a stranger to that NAT.

**Fix.** A node has a boot node send to its port before it sends anything from there. If that does not get in, and peers then do, it warns for the rest of the run. A tester found that a boot node which was down used up the time for this, so the quickest is asked.
Another found that this said nothing in a home with an IPv6 address to which no boot node could send. Such an address now counts neither way, as in `doctor`.

That needs a NAT that has forgotten the last run, so it is skipped within ten minutes of one, and a quick restart used to end the warning. What the last start that could tell has found is now kept in
`data_dir`, as `shut-at.txt`, for as long as the addresses stay the same. The warning outlasts a repair until a stop of ten minutes, which is what it tells the operator to do.

**What no design can see.** A NAT that begins to filter by address under a running node. That node must send from its port to every validator and builder, so the NAT admits all of them. Each then gets its datagrams in
exactly as through a forwarded port, and only a host outside the network, which a node cannot call on, would see a difference. The next start after a long stop finds it.

**Test.** `nat_by_address`, `nat_by_address_with_ipv6` and `nat_by_address_restarted` in `tests/operator_cases`.

**Cost.** A start after a long stop takes three more round trips, or up to 6 s if the port is closed or no boot node answers. A port that is forwarded between the start and the first peer's hello gets a false warning, and so does
a node that is open only in an IP family which no boot node has.

**Found by.** The project's own records.
