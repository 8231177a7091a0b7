# runtime-18: an IPv6 address that came after the start found no peers

**Showed.** A host with only IPv6 got its address just after the node had started. The node noticed, but had no peer after 45 s (real
processes).

**Cause.** Discovery closed its IPv6 socket at the start if the machine had no such address, and its families were then fixed for good.

**Fix.** Both sockets are kept, and discv5 is started again on them whenever the machine's families change, with its record and its table.
The same happens if it ever ends by itself.

**Test.** `address_comes_late`.

**Cost.** Its sessions are made anew after such a change.

**Found by.** The review.
