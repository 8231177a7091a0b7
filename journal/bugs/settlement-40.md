# settlement-40: one dead or lying source holds a handover for days

**Showed.** By reading: a slot without a certificate got 503 for as long as any source failed, and a relay waits for such a root until its term expires.

**Cause.** A 410 needed every source to say that it lacks the certificate, and [settlement-31](settlement-31.md) removed the relay's own limit.

**Fix.** Once the sources have failed for a slot for an hour, it gets 410. They are still asked at each request, and a relay still asks every 20 minutes.

**Test.** `each_slot_waits_for_an_hour_of_failures`, which covers the timer alone.

**Cost.** A root is shut out if only a source has its certificate, and that is down for over an hour and until the handover, which is [settlement-45](settlement-45.md). A restarted gateway begins the hour again.

**Rejected.** To take a false answer for a lack helps little, since a liar can as well stay silent.

**Found by.** A tester, by reading.
