# gateway-47: with slow finality, a 404 takes as long as finality

**Showed.** On a chain that decides 60 to 144 s late, 21 gets had no answer after 100 s, and 18 more got their 404 after 66 to 100 s. Confirmed payloads were not held up (real).

**Cause.** A 404 must cover every slot that had started when the question came, so the get waits for the decision on the last of them ([gateway-14](gateway-14.md)).

**Open.** It is fixed only for a client that makes a new call. From decisions alone a gateway cannot tell a late chain from a late client, and in the second case another gateway may have confirmed the payload.
So a client can now say which slot was the last that was decided as of its latest block. A 404 then needs such a word that came after the question and names a time 4 s past it, and the ledger up to that slot.

Without the call the wait stays. We tried to end it with a 503, and took that out, since such a chain then had no 404 at all ([gateway-55](gateway-55.md)). To answer a
repeat as of the first question would deny a payload that was confirmed between the two.

**Test.** `what_was_never_put_gets_its_404_soon_where_finality_takes_minutes`, which is marked. With the call: `a_404_takes_under_two_slots_on_a_late_chain_whose_client_says_how_far_it_has_got`,
`no_word_on_finality_denies_a_put_that_was_confirmed_before_the_question`, `nor_does_one_in_which_clients_say_how_far_the_chain_has_got` and the case `slow_finality`.
The promise check's play `finality` was run again before gateway-55's fix, with 8 slow slots and a client that gives the word. Every call was answered within 66 s. Of 19 gets of what was never put, 17 had their 404 within 7 s, and 2 a 503 after 24 s, which the judge excused (real).

**Cost.** A gateway believes that call as it believes a decision, so a false one makes wrong 404s.

**Found by.** The promise check.
