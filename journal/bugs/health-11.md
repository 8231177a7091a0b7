# health-11: a sound node failed `mtu` for its one IPv6 peer's narrow path

**Found by.** A tester, on real processes, before any release.

**Showed.** Of four validators two had IPv6, and one of those lost long packets in it. The other failed `mtu` too, and its `doctor` exited with status 1 (real, in network namespaces).
In the same network a boot node without IPv6 warned that it could not send, each time that it was asked to dial back there.

**Cause.** Two peers must lose long datagrams, or all if there are fewer. That was counted in each IP family apart, so a single peer sufficed wherever IPv6 is rare.

**Fix.** The peers of both families count towards "all". A boot node refuses to dial in a family that it lacks.

**Test.** `one_narrow_peer_fails_the_check_only_if_there_is_no_other`.

**Cost.** A running node whose own path is narrow in one family says so only in a round that draws two peers with that family. `doctor` still needs only one boot node that has it.
