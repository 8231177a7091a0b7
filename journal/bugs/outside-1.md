# outside-1: a short outage of a PCP router cost a node its address for two minutes

**Showed.** A router that followed RFC 6887, 11.3 was silent for 3 s, and the node had no address for 126 s (real, with a stand-in router). The node also renewed 90 times in 36 s, where the RFC asks for gaps of 4 s.

**Cause.** Any error dropped the lease, and with it the random nonce that the mapping belongs to. Each look for the address was a renewal.

**Fix.** The nonce is derived from the node's key, so no error and no kill loses it. A lease outlives a lost answer, and PCP is asked at most every 4 s.

**Test.** `pcp_outage`.

**Cost.** Behind a PCP router a node notices a new address up to 4 s later.

**Found by.** An independent check against outside services.
