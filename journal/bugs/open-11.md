# open-11: signers who are corrupted after the draw can forge a certificate

**Open.** The 400 seats are public for a whole term. Among 10,000 validators, 60% need only about 1% more of the stake to reach five sixths of them (derived). Any public sample has that weakness. A fix needs secret draws or signatures of the whole set, and so another contract. Neither was built. If all 10,000 signed, each would download every blob, and a root with a sixth of them absent would take about 9 million gas (derived from 5,300 for each absentee). A secret draw needs a proof for each signer, where a certificate now has one signature.

**Test.** `a_little_corruption_after_the_draw_makes_no_quorum`, which is marked.

**Found by.** The project's own review.
