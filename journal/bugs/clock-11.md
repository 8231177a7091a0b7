# clock-11: a node with its own record among its boot nodes took its own clock for another host's

**Showed.** One list of boot nodes for a whole fleet does that. With its clock and its client 20 s behind, a validator's gateway gave 404 for eight confirmed puts of eight, although another boot node had the right time.
After a lost folder such a node gave a second verdict on a slot. And `doctor` passed a clock that was 20 s off (all real).

**Cause.** Where discovery listens on a wildcard address, as it does by default, a node makes a handshake with itself. One boot node that agreed with it was enough.

**Fix.** A boot record that names the node's own number is used to find peers, and for no check and no time.

**Test.** `own_boot_record` and `own_boot_record_and_lost_log`.

**Cost.** A builder that has a validator's key and number tells that validator no time, nor the other way round. Give them another boot node too.

**Found by.** A tester.
