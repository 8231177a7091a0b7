# custody-98: nodes are sure that a slot had no blob, while all who keep it are away

**Showed.** The chain had not accepted a blob. Most validators never had it, or had gone back to folders from before it, and all who kept it were down. The others said 200 with
`unsure_slots` at 0 (in virtual time). Had the keepers' disks then been destroyed, the blob was gone. This is what remained of [custody-94](custody-94.md).

**Cause.** The validators that had answered were weighed against those that had not, and could stand for them. No weight can: a node sees the same if the slot was empty, and if the builder gave its blob to the silent ones alone.

**A wrong guess** was that this made it a limit. An independent check saw that the argument only forbids a signal that is both never wrong and given while a validator is away, and that no promise demands the second.

**Fix.** A slot that the chain has not accepted, and whose lines a node lacks, counts in `unsure_slots` until every validator of that slot has said that it has no blob, or its custody has ended.
That holds also at a node that was up all the time, and after a restart: the folder's `SLOT.denied` only ends the search, and the new `SLOT.empty` says that all have answered. A set of up to 255 asks everybody, and asks again whoever was silent or out of view: about the newest such slot once a slot, and about all as soon as it speaks.
A larger one asks a few, so its empty slots stay unsure for their hour. So does a slot with a known header where a band is less than a blob, since a denial is then only of one column.

The old figure is now `searching_slots`, and claims only that the node is still looking. The manual goes on to the next batch when that is 0, but keeps an old folder for an hour unless `unsure_slots` was 0 beforehand, and no slot was rejected around the stop. A slot counts only from a few seconds after its end. So no step waits for a validator that is always away, and none destroys a blob on a guess.

**The weighing stays,** though it no longer feeds `unsure_slots`. It also ends the wait of `/health` for a slot that the chain has yet to decide. Without it, one stopped validator and one such slot would keep a node at 206 ([custody-86](custody-86.md)).

**What 0 means.** Each validator has said, at some time after the slot's deadline, that it had none. It is that validator's word, so it says nothing of a colluder's disk. And the answers are not of one moment: a keeper can pass the blob to a validator that has
already answered, lose its own disk, and only then answer. The manual does not lead there, since it keeps the keeper's old folder. No finite number of questions rules it out, if disks can be lost unnoticed between any two answers.
A slot whose custody ended under a shorter period is owed to nobody, and does not count.

**Cost.** While a validator is away, each empty slot is unsure for an hour. Sets of up to 255 whose bands are less than a blob now also ask everybody about an empty slot. With 2% loss that can take a few slots (in virtual time).

*Tried.* To ask the least tried slot first let lost answers on new empty slots put off the old one whose keeper was back, so closed searches take turns. Without `SLOT.empty`, a restart was unsure of 200 empty slots for 86 s (in virtual time).

**Test.** `restored_folders_are_unsure_while_the_last_keeper_is_away`, and `only_the_last_answer_settles_an_empty_slot` for sets of 4 to 64.

**Found by.** The author of the rule, by reading.
