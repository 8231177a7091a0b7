# The verdict log: a plain file, not `redb`

**Problem.** A verdict must be on disk before it is voted, and must never change. Its sync is the
last step of the number that matters. The log must also survive a failed sync, a second process and
damage, and it must run on a fake disk, so that tests can cut the power at every step.

## Options

*Real*: ext4 on a virtual disk of a busy shared machine, three runs of 300 verdicts, the two taking
turns (`cargo run --release -p larkspur-store --example disk_costs`). The `redb` side is in commit
`d4d2ae8`.

| | Check, write and sync: p50 | p99 | File after 300 verdicts |
|---|---|---|---|
| `redb` 3.1.3, one transaction | 0.35 to 0.40 ms | 0.63 to 1.66 ms | 115 KB |
| **Checksummed records, appended** | 0.18 to 0.20 ms | 0.33 to 0.86 ms | 24 KB |

Neither figure matters against 4 s. The plain log won because the rules that are particular to
verdicts have to be ours in either case, and they are most of its 160 lines:

- **On start, and after any error, the whole log is written afresh and renamed into place.** A failed
  sync may drop pages that can still be read, so syncing again proves nothing. A log of an hour is
  small enough to rewrite. The fake disk behaves in just that way.
- **A verdict whose write failed still stands**, because it may have reached the disk.
- **The log only moves forwards.** A slot whose record was damaged, or trimmed after an hour, cannot
  be given a second verdict.
- **Mending and trimming happen when a slot is announced**, so a verdict takes exactly one sync.

A ring of fixed cells, indexed by slot, was considered and not built. A damaged cell does not say
which lap it belonged to, so it would either block its place for good or let a verdict change.

## What it cannot do

Damage to the newest record looks like a write that was never synced, and a wiped disk looks like a
new one. No log can tell. Both are covered by the node's rule of deciding no slot that was announced
before it started. `crates/store/tests/stories` crashes a whole node at each write and sync of a slot,
with six different tears of each, and brings it back deaf, so that deciding again would differ.
