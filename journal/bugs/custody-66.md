# custody-66: cheap keys kept an accepted blob on its one holder

**Showed.** With 117 silent keys that had a ten-thousandth of the stake, a holder had not handed its blob on 156 s after the chain accepted it (real).

**Cause.** A band's custodians were ordered by weight only once, and then had equal turns. Besides, a custodian whose turn came in several bands at once was offered only one of them.

**Fix.** With stakes, each round draws each band's custodian afresh by weight, and a taker is sent every band for which it was drawn. Copies go to members by their seats.

**Test.** `cheap_keys_do_not_take_a_rich_custodians_turns` and `a_rich_custodian_is_sent_every_band_for_which_it_is_drawn`.

**Cost.** A poor custodian hardly ever gets an offer, and fetches its columns from its mates.

**Found by.** A tester, on real processes.
