# clock-10: a gateway gave 404 after its virtual machine had been paused

**Showed.** All its clocks stood still for 15 s, and its consensus client needed 3 s to catch up. It gave 404 for eight confirmed puts of eight, although both of `gateway.nodes` had the right time (real, with a shim for the clocks).

**Cause.** What the chain and other hosts had said ran on by this host's steady clock. So all three sources of the time were one clock.

**Fix.** A 404 that depends on the time now needs an answer from a host that was asked after the get came. Waiting gets share the asks. The named nodes and the boot nodes are asked at once, and the validators if none of those has
answered in 2 s. The new answers can only make the time later. With none, the get ends in 503.

**Test.** `paused_gateway` and `a_time_that_was_asked_for_before_a_get_came_does_not_speak_for_it`.

**Cost.** A 404 takes one more round trip, and waits for the end of a live slot if a boot node must be asked: 4.1 s at a slot's start, for 0.1 (real). It takes 9 to 15 s if the validators must be asked. One ask that gets no answer can stop 404s for longer ([gateway-61](gateway-61.md)). There is none while no other host answers, where the last word used to run on. While gets wait, each of those hosts is asked
up to five times a second. The first answer is enough, so a named host that is itself behind can still hide a pause ([clock-12](clock-12.md)).

**Since.** A 404 now rests on reports of slots, and not on the time. [That entry](../how-far-the-chain-has-got.md#the-old-bugs) names the tests that keep this fixed.

**Found by.** A tester.
