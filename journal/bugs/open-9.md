# open-9: a stranger on the path could forge a boot node's report

**Found by.** Reading, and then a tester on real processes.

**Showed.** A stranger made a discv5 handshake under a boot node's ID, and reported that the chain was at slot 0. A gateway that was itself 30 s behind then answered 404 for confirmed puts.

**Cause.** A boot node's report was believed for its session, with any signature. But discv5 0.12 checks a handshake against the record that it carries, and not against the ID that it names.

**Fix.** A boot node is asked under `larkspur/boot-progress/1`, and signs with the key of the record that the operator has named. Its validator's key would not do, since a boot node need not be in the set.
The other things that are heard from a boot node can be forged in the same way, but give no more than cutting the path does: addresses are proven anyway, and its clock only makes a new tenure wait, for a minute at most.

**Test.** `a_boot_nodes_report_counts_only_under_the_key_of_its_record`.

**Cost.** A boot node of bb811bb2 gives no such report. Until one is upgraded, a gateway with no `gateway.nodes` asks the validators, or answers 503 in place of 404.
