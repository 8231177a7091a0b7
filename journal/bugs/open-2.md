# open-2: with a lesser `depth`, a reorganisation loses a stored Nitro batch

**Open.** A certificate quotes the block before its root's relay. With `depth` at `safe` or `latest` that block can be replaced after the store, and the batch is then invalid for good. The default is safe. A fix needs an anchor that survives a reorganisation and is still unknown beforehand, and so another contract. None was found. Nor can a gateway see that the prover names another contract than it does.

**Test.** `no_depth_gives_a_certificate_before_its_root_is_final`, which is marked.

**Found by.** The project's own review.
