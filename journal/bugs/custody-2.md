# custody-2: a rival header's lines overwrote the accepted columns

**Showed.** A custodian had the accepted columns on its disk, and a minute later a rival's. It happened after the decision, and after a restart whose
decision came a second late (simulated).

**Cause.** Each fetch chose its own header, and a save was written even if the inventory had refused it. After a restart the first file that was read
set the header, and a sound file under the other counted as missing.

**Fix.** A slot has one header, and `Archive::save` is the only way to the disk. A decision ends the repairs under any other. While a file is unread
or may be under another header, nothing is written until the chain has decided, and that file is then read again.

**Test.** The two `accepted_columns_outlast_…` in `crates/protocol/tests/custody/headers.rs`.

**Cost.** A node with files under two headers repairs neither until the decision.

**Found by.** The review of 2bef8d9.
