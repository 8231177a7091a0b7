# gateway-47: with slow finality, a 404 takes as long as finality

**Showed.** On a chain that decides 60 to 144 s late, 21 gets had no answer after 100 s, and 18 more got their 404 after 66 to 100 s. Confirmed payloads were not held up (real).

**Cause.** A 404 must cover every slot that had started when the question came, so the get waits for the decision on the last of them ([gateway-14](gateway-14.md)).

**Fix.** A get ends with a 503 when `patience_s` does, or after a minute if that is longer. By itself that would give no 404 ever on such a chain, as each repeat begins anew, and to answer a
repeat as of the first question would deny a payload that was confirmed between the two. From decisions alone a gateway cannot tell a late chain from a late client. So the chain interface has one more call, by which a client
says which slot was the last that was decided as of its latest block. A 404 needs such a word that came after the question and names a time 4 s past it, and the ledger up to that slot.

**Test.** `what_was_never_put_gets_its_404_soon_where_finality_takes_minutes`, `a_get_is_answered_within_the_patience_though_decisions_are_late_and_the_client_says_no_more`,
`no_word_on_finality_denies_a_put_that_was_confirmed_before_the_question`, `nor_does_one_in_which_clients_say_how_far_the_chain_has_got` and the case `slow_finality`.
The promise check's play `finality` was run again, with 8 slow slots and a client that gives the word. Every call was answered within 66 s. Of 19 gets of what was never put, 17 had their 404 within 7 s, and 2 a 503 after 24 s, which the judge excused (real).

**Cost.** The client of a chain that takes over 40 s to decide has to make the new call. Until it does, its gateway gives 503 where it gave a 404 after minutes, unless `patience_s` covers the wait.
A gateway believes that call as it believes a decision, so a false one makes wrong 404s.

**Found by.** The promise check.
