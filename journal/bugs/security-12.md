# security-12: a stranger could make discv5 keep memory without bound, in three ways

**Showed.** One address with no key took a node from 18 MB to 1.4 GB in 20 s, with answers that it never finished. Pings beside a challenge that was kept open took 2.7 KB each, and made the node send
12 MB at once in a slot. Handshakes from many addresses took 45 bytes each. None of it was ever freed (all real).

**Cause.** discv5 0.12 forgets to remove the parts of an answer that ends in a response of another type, and the note of an address whose handshake fails. It also queues requests without bound while their peer is being
challenged. The meter of [security-2](security-2.md) counts only what is sent.

**Fix.** There may be more such paths, so none is patched. The service starts afresh, with its record and its table, once it has taken in 512 KB, or 64 KB while a slot is decided. That frees all that it has kept.
Its list of banned peers outlives a start, so a ban now lasts 12 s, and is dropped at the next start or within five minutes.
A first form counted the datagrams of our own questions too. A stranger's questions then cost a newcomer its session, and `crowded_questions` failed, so what discv5 hands on is not counted.
A tester broke the second form: blind junk at 25 Mbit/s restarted it faster than a handshake from 300 ms away could finish, and shut a newcomer out. So it must also have sent 64 KB, which blind junk never makes it do,
and between slots a start lasts a second at least. Another broke that with handshakes from port 0, to which nothing can be sent: a node grew by 162 MB in four minutes. So 32 MB end a start whatever it has sent.

**Test.** `unfinished_answers` grew a node by 324 MB, and now by about 30, or by 55 at the test's full speed. `junk_at_discovery` and `a_flood_that_draws_no_answer_wears_a_start_out_slowly` are the testers' cases. `saved_up_requests` drew 576 KB in a slot, and now none (real). The third way has no test of its own, since it takes minutes to show.
`discovery_flood` now keeps making sessions, or its flood would end at the first restart.

**Cost.** A restart ends the exchanges that are under way, of which the node repeats its own questions. Each peer needs another handshake. A boot node has one for every few hundred newcomers (derived). A flood of 4 Mbit/s that draws answers causes one a second,
and a stranger could already crowd out answers with less. A faster flood takes more memory within that second.

**Found by.** A tester.
