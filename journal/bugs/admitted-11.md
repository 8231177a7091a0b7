# admitted-11: a member that decides late says "unconfirmed" of a healthy blob

**Showed.** A download that was still bringing cells at the slot's end was thrown away, and the node said "unconfirmed" (simulated).

**Cause.** A full blob takes 8.5 s of a usual downlink, so a member that begins after 3.3 s cannot have it by 12 s.

**Open.** What is mended is that the download is kept while cells are coming, and the node says "confirmed" when it is done. It still says "unconfirmed" at
the slot's end first. Two promises meet here: a member gives a word by the slot's end, and a healthy blob is not "unconfirmed". A member that lacks the last
column at 12 s cannot keep both. It has seen the same whether that column is about to come, or colluders have served all but that one and will never send it.
To stay pending would put off the alarm of a fooled member, at the colluders' choice, so the word stays. To begin sooner would fill the downlink, on whose
quiet the verdict by silence rests.

An independent check attacked this by reading: it stands for a blob that is served late or a downlink that is too slow, as in the marked test, and not for a late verdict alone. A member gives up at 3.55 s, so it
lacks at most a quarter of a second of its downlink (derived). To fetch that much slowly before the verdict need not fill the link, and is left to try.

**Test.** `a_blob_that_is_still_coming_at_the_slots_end_is_confirmed_after_it` passes.
`a_blob_that_is_still_coming_at_the_slots_end_is_never_called_unconfirmed` is expected to fail.

**Cost.** A client may hear two outcomes for one slot, and the first may raise the alert. A newer slot's download still goes first.

**Found by.** The project's own records.
