# gateway-40: a read kept the addresses and the share of the link that it had started with

**Showed.** Beside a lying node in `gateway.nodes`, 3 of 1,200 gets ran out of time (real). Any read that starts on a wrong list fails, although
the gateway has a true one. So does a long read that starts beside 31 short ones, although they soon leave it the whole link (both real, scaled down).

**Cause.** A reader was given one list and one rate, and was then left alone. The fix of gateway-5 changes the list only for the next read.

**Fix.** A read that has not ended after a second also tries the addresses of all other lists, as they are then. Each further address is a source
of its own, so a false one costs what a silent custodian does. The rate follows the number of reads that are running.
A tester then showed that reads with equal shares all ran out of time together, and that a liar's IPv4 addresses hid true IPv6 ones (real). So a read's patience grows with its
time on the link, up to fourfold, and its socket suits every list.

**Test.** `a_read_that_starts_with_wrong_addresses_goes_on_at_the_right_ones` and `a_read_gets_the_share_of_the_link_that_others_leave`.

**Cost.** A read now also slows down when others begin, so together they keep to `read_mbit`, which they used to exceed. A slow read sends probes
to a liar's addresses. The search for a sole holder still goes by the first list alone.

**Found by.** A tester, and the promise check's play `turncoat`.
