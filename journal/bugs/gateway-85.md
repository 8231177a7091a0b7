# gateway-85: a sealed volume of the index lacks a true record that replaced a false one

**Showed.** A misled gateway sealed a volume with a false record. That record was lost, and a sound gateway wrote the true one. After the hour a payload of that slot got 404 under its Keccak commitment (simulated).

**Cause.** The index ignored a record whose volume was sealed. Only the hour's records in memory still listed the payload.

**Fix.** A gateway that writes a record into a sealed volume first names the slot in `index/VOLUME/late`, and every search of that volume tries those slots. A run also keeps the keys of the records that it has seen beside the sealed volumes.
To seal the volume again lost by argument: its pages would shift under other gateways, which search them by the keys that they hold.

**A second fix.** A tester showed on real processes that a gateway which had loaded the volume earlier still gave 404. Now `index/revision` changes with any sealed volume, and each search reads it.
Each late name is an object that is written once, so two gateways lose none. The rounds also check that the index leads to each record.

The same held for a volume that was still in memory (simulated). A slot's inventory now shows that it has had another record, and the new one's digests then get pointers, which every get reads first.

**A third fix.** A false record that was replaced before any check had no inventory, and the 404 stayed (simulated). The inventory is now written before each record, which costs a put one more write in its slot.
The test is `a_false_record_that_is_replaced_before_any_check_denies_nothing`. It does not help if the inventory is lost too while the misled gateway runs.

**Test.** `a_true_record_in_place_of_a_lost_false_one_stays_in_the_index`, `a_running_gateway_learns_of_a_slot_that_another_has_mended` and `late_slots_that_are_named_at_once_are_all_kept`.

**Cost.** One more read for each search of sealed volumes, for each volume at a start, and for each record that is written late or ends a volume.

**Found by.** Reading.
