# outside-2: slow routers were never used, and mappings were never given back

**Showed.** A UPnP router that took 2 s to answer a search was never found, though the search allows it 3 s. NAT-PMP gave up after 450 ms. A permanent mapping outlived a clean stop (real, with stand-in routers).

**Cause.** The three protocols were tried in turn, so each had a short timeout to keep the start short. Only the doctor released mappings.

**Fix.** All three are tried at once, for 3.5 s, and NAT-PMP on the schedule of RFC 6886. A node gives its mappings back however it ends, short of a kill.

**Test.** `slow_upnp_router` and `lossy_nat_pmp_router`. The later start made the doctors of `tests/at-home` overlap differently, and one lost a request to a boot node that was under another's load. It took that for no answer, and now asks again.

**Cost.** With no router and no `link.public_ip`, a start takes 3.5 s in place of 1.5 to 2.4.

**Found by.** An independent check against outside services.
