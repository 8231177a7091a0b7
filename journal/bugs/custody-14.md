# custody-14: a drip stalled a repair for good

**Showed.** With one true pair a second from a colluder, a node had none of its columns after twenty minutes, although every row was served
(simulated).

**Cause.** A repair tried the rows only after a stall. Each live slot ended the attempt first, and the same pairs served again in the next.

**Fix.** A repair that has the manifest tries the other way too after three seconds, whatever has come.

**Test.** `lost_columns_are_rebuilt_from_the_rows_while_a_colluder_drips`.

**Cost.** A slow repair asks for some cells that it will not need.

**Found by.** The review of 2bef8d9.
