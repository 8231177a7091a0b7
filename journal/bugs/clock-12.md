# clock-12: a named host that is behind hides a gateway's pause if it answers first

**Showed.** A gateway's clock, its client and all that it had heard of the time were two slots behind, as after a pause of its virtual machine. Of three hosts in `gateway.nodes`, two were right, and one was as far behind
and answered first. The gateway gave 404 for a put that a gateway on another archive had confirmed. If that host answered last, it did not (simulated).

**Cause.** Since [clock-10](clock-10.md) a 404 needs the time from a host that was asked after the get came. The first answer is enough, so the lower median is then of one.

**Open.** No fix has been tried. A get could wait until most of the named hosts have answered, but then those that are down would hold up every 404. Of just two named hosts the one that is behind is the lower median in any order.

**Test.** `a_named_host_that_is_behind_and_answers_first_hides_no_pause`, which is marked.

**Found by.** Reading the fix of clock-10.
