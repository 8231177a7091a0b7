# security-15: a stranger chose whom a node asked for peers, and a gateway for the time

**Showed.** Sixty handshakes with a boot node, with records that copied an honest informant's number and address, left a newcomer at one peer of five for 100 s. And handshakes under honest peers' node IDs
left one wrong clock in a gateway's table. That gateway had no boot node, and its own clock and client were 20 s behind, so it gave 404 for eight confirmed puts of eight (both real).

**Cause.** A record counted if it named a proven address, which anybody can copy, and the last one won. The time was asked only of those in discv5's table, from which a failed handshake removes the node ID that it
claims. A third of the answers was believed, even of one answer.

**Fix.** A record that has spoken from its validator's proven IP address is kept outside the table, and no untried one replaces it. A record with no port for discovery at that address is never asked. The peers' time needs
answers from over a quarter of the view, or 13.
A second tester got the same 404s in two more ways. A record could copy a validator's IPv6 address and be asked at the stranger's IPv4 one, so the time is now asked only at the proven address.
And the restarts of [security-12](security-12.md) ended the exchanges with far peers, which left near colluders, so a question is now asked again after one. That alone did not pass the tester's case.
A peer's first answer now counts without its later ones, and a round does not count if it has under two thirds of the most answers so far.

**Open.** A stranger can still keep records from a node that has never heard them. If a quarter of the view, or 13, then collude and answer, they set the time. [The limits](../../docs/limits.md) say so. Left to try is to take the time over the protocol's own port, from peers that are drawn from the whole view.

**Test.** `forged_callers`, `evicted_clocks`, `a_record_is_not_reached_at_the_address_that_it_has_copied` and `a_question_outlasts_a_restart`. `nor_do_colluders_who_are_the_only_ones_asked` is marked. It shows only the rule: the rest has not been played on real processes.

**Cost.** A gateway with neither a boot node nor a named node may give its first 404 later.

**Found by.** A tester.
