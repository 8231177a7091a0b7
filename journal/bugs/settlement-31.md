# settlement-31: an outage of over an hour loses a root that the contract would still take

**Showed.** The gateway failed for one older root, or for the list of them, during two hours of a term that had a day left. The relay sent the handover after one, and the put could never settle (simulated). A gateway on an unmounted archive listed no puts and called that list complete, so a restarted relay did not wait at all.

**Cause.** The relay took an hour's failure for a loss, since a gateway repairs only its last hour. But a store's outage, a restore or a longer `custody_s` can take more.

**Fix.** A handover waits until the gateway says that the root is gone, until the root's term expires, or until the contract's own expiry is near. Only a certificate that the contract itself refuses is still given up after an hour. A foreign archive gives 503 and an incomplete list.

**Since.** Nothing waits any more, now that [the contract keeps every unexpired term](../every-unexpired-term.md).

**Test.** `no_outage_that_ends_well_before_the_expiry_loses_a_root` in the relay's stories, and the end of the case `settlement_from_sources`.

**Cost.** While a handover waits, no root of the next term is taken, and Nitro's poster falls back. With a damaged root that nobody restores or gives up, that can last until its term expires. `LarkspurContractBehind` fires after ten minutes.

**Found by.** An independent check of the promises, by reading.
