# admitted-13: a sender of whole blobs took one from each builder

**Showed.** The guide said so. With a new builder in every slot, such a sender could have every blob.

**Cause.** A sender's debt is known only to the builder that served it, and each blob starts with the largest payload.

**Fix.** A builder reads the table of the blob before its own, if another built that. If it had a payload of over half a blob, no such
payload may crowd out smaller ones in this one. That needs no gateway's word. Tables do not say whose a payload is, so exact debts cannot be
worked out from them: such a sender can still have every second blob, which is more than an equal share among three or more. The rule also
needs the decision before the next slot starts, and the lab's builders do not use it. gateway-36 narrows it.

**Test.** `a_sender_of_whole_blobs_does_not_take_one_from_each_of_many_builders`, on the real queue and gateways. No test of real processes
asserts that the table is read.

**Cost.** A builder reads a table before each turn that follows another's. Two senders of whole blobs wait for each other's.

**Found by.** The project's own records.
