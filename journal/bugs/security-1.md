# security-1: datagrams to dead neighbours muted a node or a builder

**Showed.** A stranger asked for 14,000 cookies in the name of 150 unused addresses of the node's subnet. Members then heard none of its "not yet"s, against 2,775 in the control. A builder's verdicts took 2.21 s for 0.04 s. Validators could do the same with hellos (real, in network namespaces).
It needs no attacker. With the send buffer of a common kernel, and three of eight validators on the builder's subnet without power, a put that filled the blob got 503 after five slots (real, scaled down to grid 128).

**Cause.** While Linux looks for a host, for 3 s, it keeps up to 208 KB for it and charges the sending socket. About 40 hosts fill a buffer of 8 MB, and two fill the 416 KB that a common `wmem_max` allows. All else was then dropped, with a debug line.

**Fix.** A full socket is left for a new one on the same port, and a filter keeps all arrivals with the first. A builder's threads wait for room only as long as their buffer can take to drain, and no longer a fixed 100 ms.
Refused datagrams are counted, and a member whose datagrams have all been refused for a slot is not ready.

**Test.** `dead_neighbours.py`, `muted_builder.py`, `small_send_buffer.py` and `refused_sends.py` in `tests/operator_cases`, and the unit tests of `runtime::socket`.

**Cost.** Another process of the same user can now bind the port if it asks for `SO_REUSEPORT`. It receives nothing there.

**Found by.** The review.
