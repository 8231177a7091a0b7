# stake-4: at 50 Mbit/s down, some members miss even a deadline of 9 s

**Showed.** In `late-deadline` 123 of 143 members were on time on seed 69, and 151 of 164 on seed 9601 (simulated at full scale, one slot, the second cut at 9.1 s).
On the second the median verdict came at 8,441 ms. A member gives up at 8,550.

**Cause.** The downlink is full from 0.5 s on, and colluders send nearly a quarter of what it carries. This is the mean of 14 honest members of that run, by a temporary trace that allows 60 B for a datagram's headers:

| | From the honest, MB | From colluders, MB |
|---|---|---|
| Streamed pieces | 34.6 | 0 |
| False "not yet"s, which nobody asked for | 0 | 4.2 |
| Pieces of its own band, decoys among them | 0.7 | 3.5 |
| Bitmaps | 0.6 | 1.7 |
| Everything else | 0.9 | 1.5 |
| **All** | **36.8** | **10.9** |

The blob is 33.6 MB, so the stream itself wastes little. A receiver cannot keep unasked datagrams off its link.

**Open.** [Asking for fewer bitmaps](../narrow-downlinks.md) put 158 of those 164 on time, which is still a miss, and was not kept. About 0.8 s of the link is to be had in all (derived). Colluders who sent that much more would undo any cure.
A wider downlink or a shorter blob gives real room. A node and `doctor` say beforehand that such a committee holds about 20 MiB, and builders fall back to that. That length has not been run.

**Test.** The scenario `late-deadline-narrow`, which is marked. It is harsher than the full size: none of its 4 honest members is on time. Against `silent` all are, by 7,746 ms.

**Found by.** [The first runs with a late deadline](../timing.md).

**Merged** with [open-23](open-23.md), whose name its test now has in its mark.
