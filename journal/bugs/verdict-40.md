# verdict-40: a member that colluding relays leave out never gets the manifest

**Showed.** `ruthless` with `favours = true` cost 3 of 146 members their votes, with the reason that no header had arrived (simulated at full scale, seed 9701). That breaks promise 4 by protocol messages alone.

**Cause.** Colluders relay each chunk to every mate but the members, which keeps the honest relays quiet. A member is then left to repair. A mate lent it pieces and pages from one quota of 32, in one queue, and
whoever had had least went first. So the member's own requests for pieces used up the quota, or put its pages behind the colluders' draining. Streams leave repair 6.5% of an uplink, so that backlog never cleared (by reading).

**Fix.** A member's pages have a quota of their own, and go before all other repair. On that seed all 146 then had the manifest by 1,764 ms and were on time, with a p99 of 3,102 ms.
A quota of pages for every mate was rejected without a run: 47 colluders would drain it, where only two or three of them are members.

**Test.** `a_member_that_has_had_its_pieces_is_lent_pages_before_the_backlog`. The lab's colluding members now drain pages too.

**Cost.** Under that attack about 75 kB of each uplink's repair goes to pages in place of pieces. The last honest custodian had its columns at 2,805 ms.

**Found by.** [An independent check](../attacks-by-running.md#a-second-check).
