# gateway-85: a sealed volume of the index lacks a true record that replaced a false one

**Showed.** A misled gateway sealed a volume with a false record. That record was lost, and a sound gateway wrote the true one. After the hour a payload of that slot got 404 under its Keccak commitment (simulated).

**Cause.** The index ignored a record whose volume was sealed. Only the hour's records in memory still listed the payload.

**Fix.** A gateway that writes a record into a sealed volume first names the slot in `index/VOLUME/late`, and every search of that volume tries those slots. A run also keeps the keys of the records that it has seen beside the sealed volumes.
To seal the volume again lost by argument: its pages would shift under other gateways, which search them by the keys that they hold.

**Not covered.** A gateway that loaded the volume earlier, and whose own client never gives the true decision, learns of the slot only at its next start. Two gateways that name different slots of one volume at the same moment can lose one name.

**Test.** `a_true_record_in_place_of_a_lost_false_one_stays_in_the_index`.

**Cost.** One more read for each volume at a start, and for each record that is written late or ends a volume.

**Found by.** Reading.
