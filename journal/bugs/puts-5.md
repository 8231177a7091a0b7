# puts-5: a standby's or a renamed client's durable puts pass earlier ones

**Showed.** A standby sent the six batches that were queued under another key, and a seventh. The seventh was published first (real).

**Cause.** A payload stood only in the line of its first client, and a client's identity included its name.

**Fix.** A payload stands in the line of each client that has put it, on disk too. A put that could pass its own client's earlier ones waits until either is published, and gets 503 if that outlasts the timeout. The holder of a key is known by the key alone. Puts that bb811bb2 has queued go before all new ones of their namespace.

**Failed first.** A 202 was still given for a payload whose place was fixed already, because a decided blob had it. `put_model` showed three ways to that. Such a put now waits, and gets 200.

**Test.** `a_standby_keeps_its_order_across_a_restart`, `a_renamed_client_keeps_its_line`, `a_payload_that_could_pass_a_line_is_not_acknowledged` and `the_queue_of_the_last_release_goes_before_new_puts`.

**Cost.** That wait, and an empty file for each further client.

**Found by.** A tester, on real processes.
