# custody-94: a node says 200 without a blob that the chain has not accepted, while its few keepers are away

**Shows.** The chain has rejected every blob so far. One validator of 20 stops, and the others get new disks. They say 200 with no lost slots, and lack those blobs (in virtual time).
So they do if most validators never had a blob or went back to old copies, and its keepers are away. Once a keeper is back, 200 lasts until the first lines come, which takes longer the more slots had no blob.
Nothing is lost unless the keepers' disks are replaced in that time. An accepted blob is always waited for.

**Cause.** The nodes see just what a launch with one validator down shows ([custody-85](custody-85.md)), or an empty slot beside a stopped peer ([custody-86](custody-86.md)).

**Tried.** To wait was the rule before those two, and kept healthy networks at 206 for an hour. [custody-93](custody-93.md) has the blobs fetched when a keeper is back.

**Fix.** One signal could not serve both purposes, so there are [two](../readiness.md). `/health` says 200, and `unsure_slots` stays above 0, which stops the replacement of disks. The exception for a launch is gone.
If most validators wrongly believe that they would know, it was still wrong, until [custody-98](custody-98.md) was fixed.

**Test.** `new_disks_are_unsure_while_one_keeper_in_twenty_is_away`.

**Found by.** Reading the costs of custody-85 and 86 against the promises.
