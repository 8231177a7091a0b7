# open-20: a Nitro node stalls on an old payload that its gateway lacks

**Open.** A poster can name any payload of any relayed slot, and the contract calls that valid. A gateway that lacks the bytes can neither give them nor call the batch invalid without forking. A fix needs a limit on a certificate's age, which a dispute could check only if the prover passed the batch's block. It does not.

**Test.** `a_node_gets_past_a_valid_batch_that_its_archive_lacks`, which is marked.

**Found by.** The project's own review.
