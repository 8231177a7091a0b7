# verdict-2: a skipped slot number made a listener refuse its deniers

**Showed.** With its clock and chain 1.2 s behind, and slot 2 following slot 0, each of three members and three other nodes passed a withheld blob (stories).

**Cause.** A MAC was keyed with the latest slot that its sender had been told of, and was accepted only within one number of the recipient's.

**Fix.** A message of the roll call is keyed with the slot that it names. The listener's rule for having been told of a slot two numbers on is gone. Keys of far slots open no generation in the replay filter.

**Test.** `a_listener_that_is_a_second_behind_hears_its_deniers_though_a_slot_number_is_skipped`, and a vector in `mac.json`.

**Cost.** A change of the protocol. An old message of a roll call can be replayed for an hour, and then draws at most an `Astray` of its own size and a hello.

**Found by.** The review.
