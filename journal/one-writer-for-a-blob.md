# One writer for a blob, and what follows a stream

## The problem

A node had one draft of a blob, which knew only its header and how many columns it had. That was enough for one download at a time. An independent check of the
first streams showed what a second source does (a test of the store): a stream and a download each counted their own columns, the counts met, and the store called a blob
durable that loaded as damaged. By reading, a stream also wiped an earlier slot's draft and ignored failed writes. And all 32 MiB were synced at the end, which takes
170 ms at 200 MB/s (derived), out of the 450 that a verdict has.

## The options

| Option | Why not, or what it gains |
|---|---|
| Forbid a download while a stream is on, and keep the count | A download after a stalled stream begins from nothing, and the store still takes its caller's word. |
| The stream writes a file of its own | Two files for one blob, and a member downloads what it has streamed. |
| **One draft for each slot, which every source adds to** | Chosen. Nothing is fetched twice, and a download that gives way to a newer slot keeps its finished columns. |

The archive and the store each keep the set of columns, so neither trusts the other. If the archive has handed over half of the columns and the store has fewer, that is a failed write.
The format on disk is unchanged. A draft is `SLOT.draft`, and an earlier run's is deleted, since any part of it may be lost.

**When to sync.** A sync for each lane would be 64 of them, and on a slow disk the last lane would wait for the one before. One at the end leaves it all. A draft is synced whenever 2 MiB are not, so
at most that and the last write are left: 10 ms at 200 MB/s (derived). A blob under 2 MiB takes one sync, as before.

A copy never claimed its slot's header, because a fetcher that was given its manifest did not know the header's ID. Nothing had depended on that until drafts under another header were deleted.

## Confirmation

A stream is silent until somebody waits for it: a client, `confirm = "always"`, or a verdict that has missed the blob. From then on it is that slot's confirmation, with the usual events. Downloads pause while it is on. If it
stalls, a download fetches the columns that the draft lacks. A draft that nobody has asked for stays until its slot ends, since a client may ask just after a count.

## Handovers

With silence ignored, about 140 honest members hold a full blob in every hostile slot, and no roll call passes that would mark it as out.

- **They wait for the live slot to end.** A member that fetched a short blob begins at once, which matters for a handover of seconds. For a full one it gains 2 s of a minute. It would also make 18,000 offers while some
  custodians are only late, and load 140 MB on the disk's thread for each member that gets an acceptance (derived).
- **A quiet slot's blob goes after one that nobody has vouched for.** It *seems out* if the count has had three quarters of the yeses that the honest validators alone would give. Colluders can give those, and nothing
  that a member sees tells the two apart ([custody-1](bugs/custody-1.md)). So the mark sets only the order. A blob that honest custodians accept still goes first, and rounds and copies are as they were.
  An attacker who has it marked gets it ranked with the quiet ones, which is where all blobs ranked before.
- **Memory and traffic are unchanged for each holder:** one blob in memory, loaded only once somebody accepts, on uplink that nothing else wants. Colluders who accept every offer can still keep that uplink busy for minutes with each blob.
  Fewer rounds for a blob that seems out would stop that, and would let them slow the one blob that is in danger. It was not done.
