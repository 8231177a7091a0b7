# admitted-2: delay or loss that spares colluders can fool a member

**Showed.** When the words of honest peers alone begin to take 300 ms longer, 100 of 100 members pass a withheld blob (a model of one member among 10,000).

**Cause.** For 300 ms of a window of 400 the member hears only colluders, whose pongs show a working link. Trains measure only what colluders suffer too. An unnoticed move is the same for one round trip, until the first `Astray` comes.

**Open.** A longer window was built, and failed. It counted the noes of the 260 ms before a window too, which is what it takes to bear any growth within a round
trip of 400 ms. In the model a member then bore a detour of 450 ms, for 200, and the marked test passed. But in `hostile-worst` 4 of 136 members were on time, where all had
been, and 38% of the honest nodes (simulated, full scale, one seed). Its colluders say "not yet" until about 2.9 s, so the windows passed at 3,543 to 3,653 ms, and members give up at 3,550.
The loss of 60% of the subscriptions fooled as many members as before. A window that was 100 ms longer would fit, and would only have the attacker choose a longer detour.

No rule can bear a detour and keep promise 4, if the member cannot download the blob ([verdict-11](verdict-11.md)). Take any `d`, and let `T` be when the member must decide.

- In one world the builder is honest. The 60% act as honest nodes would of a blob that was withheld from 65 bands, and from `T − d` on they send the member nothing. Promise 4 demands "available".
- In the other the builder withholds those bands from the honest nodes, who are that 60%. The 35% who are up collude, have the blob, and act towards the member as they did in the first. What honest nodes send it takes `d` longer from `T − d` on.

The member receives the same datagrams at the same times in both, so it is fooled in the second. A rule that bears a detour of `d` must therefore fail an honest slot in which colluders deny until
`T − d` and then fall silent. Ours bears about 200 ms, and so gives up on those who deny for longer ([verdict-14](verdict-14.md)). Each millisecond more is taken from the colluders' last word, and
`hostile-worst` leaves about 200. Loss is the same. A member that loses a share `l` of the honest datagrams sees what it would of an honest slot in which that share of the 60% keep silent, and
the rest of those in the 65 bands deny. As for verdict-14, this holds while what a peer tells one member cannot be proven to another.

An independent check attacked this by reading: it shows that every rule has some detour that fools it, and not that this one of 300 ms must, since `hostile-worst` leaves 650 ms between its last word and giving up.
Left to try are witnesses that speak twice in a window, and the longer window for members alone, who would give up later if their syncs are quick.

**Test.** `a_detour_that_spares_colluders_fools_nobody`, which is marked.

**Found by.** The project's own records.
