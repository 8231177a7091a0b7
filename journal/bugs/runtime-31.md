# runtime-31: the first start after an upgrade claimed any unmarked folder

**Showed.** A node was started on the unmarked folder of another validator. It marked that as its own and gave its verdicts, and the rightful key was
refused from then on. So did a node on another chain, and a builder that shared a node's folder (real processes).

**Cause.** The fix of [runtime-1](runtime-1.md) adopted whatever had no mark.

**Fix.** Nothing in such a folder names its key or its chain, but its rows show both, given the chain's slots: a row passes only in its own slot, and
each slot gives a key one row. So a folder that has rows is judged by up to nine of them at the first join, before the machine hears of a slot. If
fewer than half are this key's, or all are ahead of the chain, the node ends with status 2, and has neither marked the folder nor touched its
custody. A builder refuses an unmarked folder that has rows.
The saved list of peers lost as a sign, although it lacks only its own validator: a builder used to be able to write it in a node's folder.

**Test.** `unmarked_folders`.

**Cost.** One join reads nine rows and syncs once. Until that join the folder's verdicts are still told. A folder with no row of the last hour shows
nothing, and is adopted as before. If most of the nine are damaged, the operator has to make the mark, as the error says.

**Found by.** The review, as a lead.
