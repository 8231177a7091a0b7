# gateway-78: after a halt, the index of a false record denies a payload

**Showed.** A gateway gave a Keccak 404 for a confirmed payload, although its client had given it the true decision on that slot (simulated).

**Cause.** Another gateway on the archive had been misled, and had sealed a volume of the index with a false record, which was then lost. A sealed slot must be held against the client's decision
before it counts. That rule left out decisions of over an hour ago by the clock, but after a halt a gateway still has those, since custody is counted in slots.

**Fix.** The rule covers every decision whose record has room in memory.

**Test.** `after_a_halt_the_index_of_a_lost_false_record_denies_nothing`.

**Found by.** The gateway's seeded histories, when new objects in the archive gave them other draws.
