# verdict-22: strands that only members are shown make some of them miss

Open.

**Showed.** With 60% who deny, and who give their own strands only to the honest members of each band, 142 of 144 members were on time (simulated, full scale, one seed). In the lab that is `streams = { decoys = true }`.

**Cause.** A member guesses which strands other lanes have from those that reach its own. Colluders fill that sample with strands that no honest custodian has.

**Tried.** Doubting strands that custodians say they lack, and asking for a bitmap after an empty answer. Together they took it from 140 to 142 of 144: see [the streams](../streaming.md).

**Test.** None. Scaled down, a member has so much slack that it passes, and a run at full scale takes 20 minutes of CPU.

**Found by.** An independent check.
