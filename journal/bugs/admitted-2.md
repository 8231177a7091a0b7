# admitted-2: delay or loss that spares colluders can fool a member

**Showed.** When the words of honest peers alone begin to take 300 ms longer, 100 of 100 members pass a withheld blob (a model of one member among 10,000).

**Cause.** For 300 ms of a window of 400 the member hears only colluders, whose pongs show a working link. Trains measure only what colluders suffer too. An unnoticed move is the same for one round trip, until the first `Astray` comes.

**Fix.** [Silence is off by default](../silence-off.md). The rest of this page is about a network that turns it on, and so takes this as [its assumption](../../docs/guarantees.md#trusting-silence).

There a member counts the noes of the 100 ms before a window too, against the same limit. That can only fail a window which would have passed, and takes no datagram. In the model it bears a detour of 300 ms, for 200.

A detour of 400 ms still fools 100 of 100 members, and the other nodes have no time to spare for looking back. Nor does it help if the honest words are dropped and not delayed: a cut of 280 ms
that spared colluders fooled 3 of 3 members (a story), since the same witnesses speak just before it and just after.

Witnesses that speak to a member twice in a window were built, and not kept. In the model they bore 300 ms too, or 400 together with looking back, and the loss of 70% of the words, where 55% had fooled 23 members. The whole
committee was on time in `hostile-worst`, and 128 of 129 in `deny-silent`. But each member draws twice the noes until the data is out, and in `crowded-liar` 35 of 131 then missed, where 6 or 7 did with one word (simulated, full scale, one seed, beside other trials).

A longer look back was built, and failed. It counted the noes of the 260 ms before a window too, which is what it takes to bear any growth within a round
trip of 400 ms. In the model a member then bore a detour of 450 ms, for 200, and the marked test passed. But in `hostile-worst` 4 of 136 members were on time, where all had
been, and 38% of the honest nodes (simulated, full scale, one seed). Its colluders say "not yet" until about 2.9 s, so the windows passed at 3,543 to 3,653 ms, and members give up at 3,550.
The loss of 60% of the subscriptions fooled as many members as before. A window that was 100 ms longer would fit, and would only have the attacker choose a longer detour.

No rule can bear a detour and keep promise 4, if the member cannot download the blob ([verdict-11](verdict-11.md)). Take any `d`, and let `T` be when the member must decide.

- In one world the builder is honest. The 60% act as honest nodes would of a blob that was withheld from 65 bands, and from `T − d` on they send the member nothing. Promise 4 demands "available".
- In the other the builder withholds those bands from the honest nodes, who are that 60%. The 35% who are up collude, have the blob, and act towards the member as they did in the first. What honest nodes send it takes `d` longer from `T − d` on.

The member receives the same datagrams at the same times in both, so it is fooled in the second. A rule that bears a detour of `d` must therefore fail an honest slot in which colluders deny until
`T − d` and then fall silent. Ours bears about 300 ms, and so gives up on those who deny for longer ([verdict-14](verdict-14.md)). Each millisecond more is taken from the colluders' last word, and
`hostile-worst` leaves about 100 more. Loss is the same. A member that loses a share `l` of the honest datagrams sees what it would of an honest slot in which that share of the 60% keep silent, and
the rest of those in the 65 bands deny. As for verdict-14, this holds while what a peer tells one member cannot be proven to another.

An independent check attacked this by reading: it shows that every rule has some detour that fools it, and not that one of 400 ms must, since `hostile-worst` leaves 650 ms between its last word and giving up.
To give up later was not built: a member whose next sync took 400 ms would then be late, which breaks promise 2.

**Test.** On default settings, `a_detour_as_long_as_a_window_fools_nobody_by_default` and `a_member_is_not_fooled_by_a_long_detour_that_spares_colluders`. With silence trusted, `a_detour_that_spares_colluders_fools_nobody` and `a_member_is_not_fooled_if_honest_peers_alone_begin_to_take_280_ms_longer`.

**Cost.** A member that has heard noes passes by silence up to 100 ms later, and colluders who deny falsely may stop that much sooner. [The costs](../cost-of-the-fixes.md) has the runs.

**Found by.** The project's own records.
