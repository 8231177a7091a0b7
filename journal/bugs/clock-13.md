# clock-13: a gateway that names itself takes its own clock for another host's

**Showed.** A gateway that is no validator had its own URL in `gateway.nodes`, beside a true node's. With its clock and its client 20 s behind, it gave 404 for eight confirmed puts of eight (real). Without its own URL it served them all.

**Cause.** Only a validator's gateway leaves out a named node that has its own key. The lower median of the two clocks is then its own. It is [clock-11](clock-11.md) for named nodes.

**Fix.** Under [the new rule](../how-far-the-chain-has-got.md) a report by the gateway's own key counts for nothing, whether or not it is a validator. Nor could it overrule another host, since the furthest report counts.

**Test.** `gateway_that_names_itself`.

**Found by.** A tester.
