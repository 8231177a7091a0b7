# admitted-17: made-up records can crowd the discv5 table

**Showed.** A stranger filled the one bucket of a newcomer's table in which the only well-informed validator belongs. The boot node was no validator, and the newcomer found nobody in 45 s (real). The same stranger could fill the boot node's table.

**Cause.** Nodes learnt records only from discv5's tables, which admit the first sixteen records of a bucket that make a handshake. Its table filter has no state and is not applied to those, so it cannot keep one record for each validator.

**Fix.** No table is needed. Every node lists those that have made a handshake with it: the last sixteen from each of 256 networks. While its view stays thin, a node asks its boot nodes for some of those, and an answer draws each network alike.
So made-up records displace only each other. A first fix asked for the boot node's buckets, which mends only the newcomer's own table. It remains for boot nodes that keep no list.
A tester broke the list twice: with 272 /24s, so a network is now a /16, and with an old boot node, which at first was asked nothing else.

A boot node that follows no chain has nothing but addresses to go by, so a stranger with hundreds of /16s can still crowd its list. One that has joined answers from its view.

**Test.** `crowded_table` and `crowded_boot_table` in `tests/operator_cases`, `networks_that_call_without_end_neither_displace_nor_hide_another` and `a_boot_node_that_keeps_no_list_is_asked_for_its_table`.

**Cost.** A new `TALKREQ`. Up to 2 MB of memory (derived), and four small requests to each boot node after a sweep that leaves the view thin and no larger.

**Found by.** The project's own records.
