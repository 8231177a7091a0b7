# verdict-20: a flooded witness answered as on duty until it left the slot

**Showed.** A witness whose downlink had been full answered pings with pongs through the last 800 ms of its duty, and then left the slot (a test of the rules). A listener that was over 3 s behind could
count on those pongs for a window in which the witness no longer spoke. No node was seen to be fooled.

**Cause.** The rule took a flooded witness to be on duty for as long as it would speak to everybody, but the node leaves the slot when its duty ends.

**Fix.** That exception is gone. Every witness says "astray" from 800 ms before its duty ends.

**Test.** `a_witness_answers_as_on_duty_only_while_it_will_speak_for_a_round_trip_and_a_window_more`, which had asserted the exception.

**Cost.** None for a listener whose clock or chain is right within 3 s.

**Found by.** A tester, from reading.
