# custody-77: a folder from before a longer period owed too little

**Showed.** Custody was lengthened, and hours later a folder was restored from before that. The node said 200 without accepted slots that its peers kept (real).

**Cause.** The folder's note took the period to have grown at that start, and all that was older than the old period for expired ([custody-57](custody-57.md)).

**Fix.** Readiness waits for the newest accepted slot that the node lacks and takes for expired, until peers deny it. Each that comes puts the next older one in its place.

**Test.** `a_folder_from_before_the_period_grew_waits_for_what_its_peers_keep`.

**Cost.** One more attempt at each start, for one period after a change. Rejected slots of that span are fetched, but not waited for.

**Second fix.** The node was still ready without 41 of 50 rejected slots (in virtual time). It now goes back through those too, until peers say *expired*, or deny an accepted one.
`a_folder_from_before_the_period_grew_waits_for_rejected_slots` failed before. Peers of bb811bb2 never say *expired*, so beside them an idle chain's slots are asked for one by one, once.

**Found by.** A tester, on real processes.
