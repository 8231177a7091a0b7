# settlement-40: one dead or lying source holds a handover for days

**Showed.** By reading: a slot without a certificate got 503 for as long as any source failed, and a relay waits for such a root until its term expires.

**Cause.** A 410 needed every source to say that it lacks the certificate, and [settlement-31](settlement-31.md) removed the relay's own limit.

**Fix.** [The contract keeps every unexpired term](../every-unexpired-term.md), so a handover waits for nothing. The relay asks for that root until its term expires.

**Undone.** Once the sources had failed for a slot for an hour, it got 410. That shut out a root whose source came back later, which is [settlement-45](settlement-45.md), and is worse.

**Rejected.** To take a false answer for a lack helps little, since a liar can as well stay silent.

**Test.** `a_certificate_that_only_a_dead_source_may_have_delays_no_later_term`, in the relay's stories.

**Found by.** A tester, by reading.
