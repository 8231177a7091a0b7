# runtime-55: skipped slot numbers made a lagging node deaf

**Found by.** A tester, on real processes.

**Showed.** Slots were numbered 0, 2, 4, with 12 s of notice. A member whose client lagged by 4 s dropped the open slot's datagrams as unauthenticated, and missed every vote.

**Cause.** A MAC goes by its sender's latest slot, and a recipient tried only the numbers next to its own.

**Fix.** It also tries the slot that was announced before its latest, whatever the number. For a message about its latest slot, it tries the later number that has the lowest byte which the datagram names.
That is still one MAC for each datagram. Senders are unchanged: to key a message by the slot that it names would have cut nodes of bb811bb2 off.

**Test.** `a_peer_that_is_one_announcement_apart_is_heard_although_the_chain_skips_numbers`.

**Left.** A skip of 255 numbers or more does not fit that byte, and still makes a lagging node deaf until its client announces the new slot.
