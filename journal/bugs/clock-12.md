# clock-12: a named host that is behind hides a gateway's pause if it answers first

**Showed.** A gateway's clock, its client and all that it had heard of the time were two slots behind, as after a pause of its virtual machine. Of three hosts in `gateway.nodes`, two were right, and one was as far behind
and answered first. The gateway gave 404 for a put that a gateway on another archive had confirmed. If that host answered last, it did not (simulated).

**Cause.** Since [clock-10](clock-10.md) a 404 needs the time from a host that was asked after the get came. The first answer is enough, so the lower median is then of one.

**Fix.** Under [the new rule](../how-far-the-chain-has-got.md) a round waits for every host, for up to 3 s, and the furthest report counts. So neither the order of the answers nor the number of hosts that are behind matters.

**Test.** `a_named_host_that_is_behind_and_answers_first_hides_no_pause`, and the planted bug `FirstReportIsEnough` of the seeded histories.

**Found by.** Reading the fix of clock-10.
