# verdict-44: with one band, a member that some relays passed over denied a good blob

**Found by.** A tester, on real processes.

**Showed.** Among ten validators, six did not relay to one member. It said `unproven` of every full blob at a grid of 256.

**Cause.** The builder stops once nine in ten have said `Done`. With no roll call there is no download, so the member had only repair. A mate lent it 32 pieces of a lane, which is meant for bands of 64 or more.

**Fix.** With one or two bands, a mate's quota grows with its share of the band.

**Test.** `a_member_that_most_of_a_small_network_passes_over_still_gets_a_full_blob`.

**Cost.** Colluders in such a network can draw more repair, which is served last.
