# gateway-58: debt from the express lane starved a gateway's largest payload

**Showed.** Eight modest clients of one gateway offered 40% of each blob, beside busy clients at two other gateways. A ninth client's whole blob was in none of 80 blobs.
Beside eight busy gateways, 18% did the same (simulated).

**Cause.** The lane of [gateway-15](gateway-15.md) gives a gateway up to half of each blob, which is more than its share among three or more. It was charged for all of that, so its debt grew without end.
A payload starts a blob only if its gateway is less than half a blob in debt, and the largest fits nowhere else.

**Fix.** Beyond that half of a blob, a gateway pays for the lane at most three quarters of what the same blob takes off all debts. So the lane never puts it deep in debt, and a deep debt shrinks.
The whole blob is now in the next slot. To narrow the lane would make modest puts lapse again.

**Test.** `modest_clients_who_take_more_than_their_gateways_share_do_not_starve_its_largest_payload`. `a_gateway_that_fills_the_express_lane_and_sends_whole_blobs_gets_little_over_half` bounds the cost.

**Cost.** A gateway that fills the lane and sends whole blobs gets 52% of the bytes beside one rival, in place of 50%. It still pays for each whole blob, and slowly: in the first case above it has one in 16 slots (simulated).

**Now.** [One ration and a simpler queue](../rationing.md) have replaced this fix.

**Found by.** A lead from reading.
