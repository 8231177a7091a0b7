# outside-13: with a deadline over 30 s, healthy nodes blame their firewall

**Showed.** With slots of 40 s and a deadline of 35 s, three nodes of three on loopback failed the check `reachable`, while every slot was accepted (real, also on bb811bb2).

**Cause.** A node asks peers to get in only between slots, but its 30 s of patience ran on through the deadline. So they were over before it had asked anybody.

**Fix.** It must also have asked three times.

**Test.** The case `long_deadline`.

**Cost.** Under such a deadline a closed port shows up to three slots later.

**Found by.** A tester.
