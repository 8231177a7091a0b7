# security-2: the discovery port sent 46 times what it got, and its memory grew without bound

**Showed.** 2.0 Mbit/s of one repeated `FINDNODE` made a node with 25 Mbit/s send 93.1 while it decided a slot. At 40 Mbit/s it grew by 917 MB in 26 s (real).

**Cause.** discv5 answers that request by itself, with several datagrams. It takes in about one request for each datagram that it sends, and its queue of answers has no bound.

**Fix.** An answer has three records, and is one datagram. A meter has the kernel drop all arrivals while the port is over its share: 64 KB while a slot is decided, and a quarter of the uplink otherwise.
discv5's own packet filter was tried first, and changed nothing: it spares an address that owes a handshake.

**Test.** `tests/operator_cases/discovery_flood.py`.

**Cost.** Look-ups learn fewer records at a time. An address that has made a handshake still gets about ten times what it sends, within the share, and whoever uses the share up delays honest askers.

**Found by.** The review.
