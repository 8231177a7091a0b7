# gateway-48: an answer with no `Date` waived the check of the time before a 404

**Showed.** After one such answer from any of `gateway.nodes`, a gateway no longer waited for another host's time (in a unit test). If its own clock and its
consensus client were both behind, it could then give the wrong 404s of [gateway-10](gateway-10.md). A proxy that drops the header was enough.

**Cause.** Such a node counted as one that agrees, even where other nodes, boot nodes or peers could have told the time.

**Fix.** Such an answer now counts for nothing, with one exception.

**Open.** A gateway that is not a validator still waives the check if it names just one node, by a URL with a loopback address. That node's `Date` would normally be this host's own time, and
check nothing, but it may be at the end of a tunnel. To close this, delete `is_sole_and_local`. That was not done because `unlisted_payload` and `dripped_table` demand a 404 of
just such a gateway, so the node in `tests/support/scripted.py` must first send a `Date`. `nor_does_it_if_the_only_named_node_is_on_loopback` shows it, and is marked.

**Test.** `an_answer_with_no_date_does_not_stand_in_for_another_hosts_time`. Both tests look at the condition that holds 404s back, and make no get.

**Cost.** A gateway whose nodes all send no `Date`, and that has no other source of the time, gives 503 in place of 404. Its log warns of it.

**Found by.** The project's own records.
