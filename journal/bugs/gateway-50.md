# gateway-50: sixteen keys that read slowly keep another key from its large gets

**Showed.** Each of 16 keys read one of the longest answers at 32 KiB in 5 s. Another key's get of that length was refused. Beside 15 such keys it was served (simulated).

**Cause.** There is memory for 16 of the longest answers. One is cut off only if it has not been read for 10 s, or if its key holds more than the newcomer's would. [gateway-41](gateway-41.md) covers only keys that read nothing.

**Fix.** While another answer waits for memory, one that has been going out for 10 s keeps only twice what its client has read in that time, or a 64th of its length if that is more. When that part is sent, the answer is made
again and goes on from there, if its hash is the same. Its key also waits behind others, as one that reads nothing does. A least rate would instead have cut off honest clients on slow links.

The first form of this fix had a bug of its own, which a tester found: 3 of 12 steady readers got no byte for 70 s, while the gateway made their answers again and again (real). An answer's place
shrank to what was left of its current part, which could be nothing, and the next part was as long as the place. It now shrinks only to the length of a part. In the tester's two runs no reader then waited
over 0.2 s for a byte, and the gateway read 2.6 and 4.4 GB from its archive, where it had read 20 and 25 GB (real).

**Test.** `sixteen_keys_that_read_slowly_cost_another_key_no_answer`, `slow_readers_at_any_pace_get_all_their_bytes_and_cost_another_key_no_answer`,
`a_slow_readers_answer_goes_on_wherever_its_parts_end` and `an_answer_that_differs_when_it_is_made_again_is_cut_off_and_never_spliced` (all simulated).

**Cost.** A get still waits 10 to 20 s beside new slow readers. While memory is short, a slow reader's payload is read from the archive up to 64 times, and its answer is cut off if such a read fails or its proof has
other votes by then. About a thousand slow readers at once, each with its own key, would still fill the memory (derived).

**Now.** [One ration and a simpler queue](../rationing.md) have replaced this fix. The second and the last test remain. The second covers the others.

**Found by.** The project's own records.
