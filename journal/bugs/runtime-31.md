# runtime-31: the first start after an upgrade claimed any unmarked folder

**Showed.** A node was started on the unmarked folder of another validator. It marked that as its own and gave its verdicts, and the rightful key was
refused from then on. So did a node on another chain, and a builder that shared a node's folder (real processes).

**Cause.** The fix of [runtime-1](runtime-1.md) adopted whatever had no mark.

**Fix.** Nothing in such a folder names its key or its chain, but its rows show both, given the chain's slots: a row passes only in its own slot, and
each slot gives a key one row. So a folder that has rows is judged by up to nine of them at the first join, before the machine hears of a slot. If
fewer than half are this key's, or all are ahead of the chain, the node ends with status 2, and has neither marked the folder nor touched its
custody. A builder refuses an unmarked folder that has rows.
The saved list of peers lost as a sign, although it lacks only its own validator: a builder used to be able to write it in a node's folder.

That left three gaps: the verdicts were told before the join, a folder with no recent row was adopted unjudged, and so was one whose join was short, as a tester showed.
Now a folder's old verdicts are told only once it is proven. Before the join they get 503. If the join shows fewer than three of its rows to be this key's, and it has more, the folder is adopted and works, but a file `unproven-SLOT` is made first, and those verdicts get 409.
The slots that the chain names later in that run can still prove or refuse it. To go by the first of them lost: it adopted a stranger's folder in a real run, and two keys share a row now and then. Otherwise the operator can vouch for it, by removing the file. Nothing is deleted.
That proof was one of chance: a stranger passed it with about 1 in 16 for a folder of one row. [runtime-39](runtime-39.md) has replaced the way in which rows are counted.

**Test.** `unmarked_folders` and `unproven_verdicts`.

**Cost.** One join reads nine rows and syncs once. A node that is upgraded with no row of the last hour does not tell its earlier verdicts until its operator says so.
A key that has decided a slot on another's folder before that is refused keeps the folder. If most of the nine are damaged, the operator has to make the mark, as the error says.

**Found by.** The review, as a lead.
