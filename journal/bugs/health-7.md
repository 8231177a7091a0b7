# health-7: slow writes make a gateway unready while every put is confirmed

**Showed.** With writes of 4.2 s and quick reads, 13 of 13 puts were confirmed and `/health` was 206 (real).

**Cause.** The probe of health-6 priced all twelve of a put's requests as writes. About seven are.

**Fix.** Five are priced by a timed read.

**Test.** `quick_reads_leave_time_for_slow_writes` in `hard_cases/readiness/probes.rs`.

**Cost.** One short read in each slot while writes are slow. The counts remain estimates, so near the limit health can err either way.

**Found by.** A tester, on real processes.
