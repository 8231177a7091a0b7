# admitted-11: a member that decided late said "unconfirmed" of a healthy blob

**Showed.** A download that was still bringing cells at the slot's end was thrown away, and the node said "unconfirmed". After a first fix it went on, so the node said
"unconfirmed" and then "confirmed" (both simulated).

**Cause.** A full blob takes 8.5 s of a usual downlink, so a member that begins after 3.3 s cannot have it by 12 s. It owes its client a word by then, and had only two.

**Fix.** It says what is so. If cells have come in the last 1.5 s, the event at the slot's end is `pending`, and one outcome follows. "Unconfirmed" now means that the node has given up.
No scheme can give the outcome itself by then: a member that lacks the last column at 12 s has seen the same whether that is about to come, or colluders will never send it.
To fetch slowly before the verdict was not built, since it would help neither a blob that is served late nor a slow downlink.

**Test.** `a_blob_that_is_still_coming_at_the_slots_end_is_never_called_unconfirmed` has lost its mark.
`a_blob_that_is_still_coming_at_the_slots_end_and_never_comes_is_unconfirmed_after_it` shows that the alarm still comes, and `a_client_hears_that_a_blob_is_still_coming` that the word reaches the stream.

**Cost.** A client must expect `pending` in the stream, and must not act on it. Colluders who drip can put off a fooled member's "unconfirmed", and its alert, by the 24 s that a late
download has, and by its wait for newer slots' downloads. The node logs a warning at the slot's end. A link that cannot bring the blob in that time either still ends in "unconfirmed".

**Found by.** The project's own records.
