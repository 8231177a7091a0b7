# gateway-47: with slow finality, a 404 takes as long as finality

**Showed.** On a chain that decides 60 to 144 s late, 21 gets had no answer after 100 s, and 18 more got their 404 after 66 to 100 s. Confirmed payloads were not held up (real).

**Cause.** A 404 must cover every slot that had started when the question came, so the get waits for the decision on the last of them ([gateway-14](gateway-14.md)).

**Open.** It is fixed only for a client that makes a new call. From decisions alone a gateway cannot tell a late chain from a late client, and in the second case another gateway may have confirmed the payload.
So a client can now say which slot was the last that was decided as of its latest block. A 404 then needs such a word that came after the question and names a time 4 s past it, and the ledger up to that slot.

Without the call the wait stays. We tried to end it with a 503, and took that out, since such a chain then had no 404 at all ([gateway-55](gateway-55.md)). To answer a
repeat as of the first question would deny a payload that was confirmed between the two.

Asking [other hosts](../how-far-the-chain-has-got.md) does not close it either. We let a gateway infer a late chain from the pace of its decisions, and then go by what any host had decided. An independent check
got a wrong 404 from that, with right clocks and no liar: one client fed the gateway and its named nodes, and was 50 s late with decisions (real). A longer look at the pace would only need a longer lag, since such
a gateway sees just what one on a late chain sees. So no design closes this without the chain's word, and the inference was taken out.

**Test.** `what_was_never_put_gets_its_404_soon_where_finality_takes_minutes`, which is marked, and its twin `decisions_that_are_late_at_every_host_deny_no_confirmed_put`, which has the same inputs. With the call:
`a_404_takes_under_two_slots_on_a_late_chain_whose_client_says_how_far_it_has_got`, `a_call_on_finality_that_speaks_of_the_past_denies_no_confirmed_put_and_costs_no_404` and the case `slow_finality`.

**Cost.** A false call makes a wrong 404 if the hosts that report lack the decision too.

**Proof that no design avoids it.** This is for a client that never calls `/chain/v1/finality`, and a gateway that cannot put ([open-5](open-5.md) has the reason).

1. In run A the chain decides each slot L late, for L over two slots. A get comes at t for a payload that was never put.
2. In run B the chain decides at once, and the clients of the gateway and of its reporters pass each decision on L late. Another gateway, with a prompt client, confirms the payload just before t.
3. Announcements, decisions and reports reach the gateway at the same times in both, until the decision on that put's slot comes, which is L after it was made.

A 404 before then is wrong in B, so A cannot have one either. The two runs are the marked test and its twin. Unlike open-5, B is within the stated assumption, which bounds only the lag of announcements. Only a further input, the chain's word on its finality, tells them apart.

**Found by.** The promise check.

## An independent check

This judgement is model-labelled, and was made by reading.

**It falls.** Step 3 leaves out an input. In B the custodians serve a blob that lists the payload, and in A they serve none.

A gateway could ask the validators which header they hold for each undecided slot, and read those tables. If all have answered and no table lists the payload, a 404 is right whatever the chain decides.
Otherwise it waits, as today. Silent colluders and a builder that signs two headers may force that wait, but the marked test has neither, and this design passes it and its twin.

To demand `/chain/v1/finality` of every client, as the fence is demanded, would avoid the bug too. The proof holds only for a gateway that reads nothing of an undecided slot.
