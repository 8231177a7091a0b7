# security-15: a stranger chose whom a node asked for peers, and a gateway for the time

**Showed.** Sixty handshakes with a boot node, with records that copied an honest informant's number and address, left a newcomer at one peer of five for 100 s. And handshakes under honest peers' node IDs
left one wrong clock in a gateway's table. That gateway had no boot node, and its own clock and client were 20 s behind, so it gave 404 for eight confirmed puts of eight (both real).

**Cause.** A record counted if it named a proven address, which anybody can copy, and the last one won. The time was asked only of those in discv5's table, from which a failed handshake removes the node ID that it
claims. A third of the answers was believed, even of one answer.

**Fix.** A record that has spoken from its validator's proven IP address is kept outside the table, and no untried one replaces it. A record with no port for discovery at that address is never asked. The peers' time needs
answers from over a quarter of the view, or 13.

**Open.** A stranger can still keep records from a node that has never heard them. If a quarter of the view, or 13, then collude and answer, they set the time. [The limits](../../docs/limits.md) say so. Left to try is to take the time over the protocol's own port, from peers that are drawn from the whole view.

**Test.** `forged_callers` and `evicted_clocks`. `nor_do_colluders_who_are_the_only_ones_asked` is marked. It shows only the rule: the rest has not been played on real processes.

**Cost.** A gateway with neither a boot node nor a named node may give its first 404 later.

**Found by.** A tester.
