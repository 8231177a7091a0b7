# gateway-8: a gateway gave 404 on a record that its own client disputed

**Showed.** One gateway's client falsely said "no blob". A second gateway on that archive refused the truth with 409, and then gave 404 for
a confirmed put, with no alarm (simulated).

**Cause.** `Ledger::vet` logged the contradiction and forgot it.

**Fix.** The slot is disputed until the client sends a decision on it that agrees with the ledger. Meanwhile every 404 is a 503, and
`unsure_slots` counts it. The dispute is noted in `data_dir`, since after the hour no client would raise it again. A generic commitment that
names a recent slot is denied only once the gateway's own client has come that far. The gateway that was misled still believes its client:
it has nothing else to go by.

The seeded histories then found a second way, in 1 of 10,000 (simulated): a slot could count as settled by a sealed volume of the index, before its
record had been held against the client's decision. A 404 now waits for that too.

A gateway that cannot read `data_dir` at its start keeps trying, and gives no 404 until it has.

A third was found by reading: just after a restart a generic commitment could be denied straight from the archive, while the client's decision on its slot had yet
to be held against the record. Such a slot now goes the long way too.

**Test.** `a_gateway_whose_client_has_disputed_a_record_denies_nothing_on_it`, and
`a_dispute_outlasts_the_hour_and_a_restart_and_ends_when_the_client_bears_the_record_out`.

**Cost.** One false decision stops a gateway's 404s until its client corrects it, unless it had sent the true one within the hour.

**Found by.** The review.
