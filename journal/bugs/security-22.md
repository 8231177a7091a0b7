# security-22: long probes went to any address in a validator's record

**Found by.** A tester, on real processes, before any release.

**Showed.** A validator that had proven its IPv4 address named a third party's in IPv6. That host got 2,018 bytes of long probes in one round of the check `mtu`, and had sent nothing (real, in network namespaces).

**Cause.** A record counts as a validator's if one of its addresses is proven, and the check probes both. It sent the long probe first, and the short one after it.

**Fix.** An address must echo a probe of 64 bytes, with its token, before it gets a long one.

**Test.** `a_silent_address_gets_only_a_short_probe`.

**Cost.** One more round trip for each path and direction.
