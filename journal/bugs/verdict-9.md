# verdict-9: a restarted listener subscribed again, and was ignored

**Showed.** A member subscribed under one header, restarted with a slow clock that then stepped, and got a second header. Three of three were fooled (stories).

**Cause.** A witness took only the first subscription. The listener's guard against that compared readings of the wall clock.

**Fix.** Every subscription counts, and a witness speaks to a listener that has named two headers whatever it holds. The guard is deleted, and leases now run on [the steady clock](../steady-clock.md).

**Test.** `a_step_forward_after_the_join_does_not_let_a_restarted_listener_subscribe_again`, and `a_second_subscription_can_only_add_to_what_a_listener_is_told`.

**Cost.** None: a listener still gets one word in a window.

**Found by.** The review.
