# gateway-15: modest puts were lost beside a hog

**Showed.** With a hog and a sender of whole blobs, 6 of 387 modest puts failed (real). With four gateways 9% to 20% did (simulated). The
guide said 2%.

**Cause.** A whole blob puts its gateway in debt at the builder, and that gateway's modest keys waited for it. "Light" was judged within one
gateway. A gateway with no free room refused even an idle key.

**Fix.** A builder judges modesty over all gateways, as under a third of the mean by bytes. Modest keys of gateways in debt get up to half
of a blob, and go first if the last blob left them out. A gateway admits light keys beyond its room, by up to two blobs.

**Test.** `a_hog_and_whole_blobs_cost_modest_clients_under_one_put_in_a_hundred`.

**Cost.** A whole blob may wait one more slot. A gateway may hold one more blob's worth of puts in memory.

**Now.** [One ration and a simpler queue](../rationing.md) have replaced this fix.

**Found by.** The review.
