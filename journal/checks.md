# Judging a run from its records

## The problem

The checks must hold every sample and every served cell against what the builder committed to, without calling the
code that they judge. They must do it after the fact, for 10,000 nodes, some of which were killed mid-sentence, from
records small enough to bring home from a hundred hosts: a few hundred KiB for 100 nodes and 7 slots, which is about
400 B for each node and slot.

## What to keep of a cell

In one full-scale slot of `calm` (simulated, before rows were served), a node sampled or served 158 distinct cells on average.

| Evidence | For each node and slot | |
|---|---|---|
| The cells | 81 kB | derived; proofs would come on top, and checking them would call the code under test |
| A 32-byte hash of each | 5.1 kB | derived |
| Positions in full, and one checksum | 615 B | measured on that run: all entries, compressed |
| **Gaps between positions, and one checksum** | **408 B** | measured likewise; 1.9 kB before compression |
| The node's word that its samples verified | next to nothing | proves nothing: it is the logic under test |

The checksum is over 16-bit tags of the cells' bytes, and the checks recompute it from a tag of every cell that the
builder committed to. A wrong cell escapes once in 65,536 times. That is no defence against an attacker, and need not
be: the checks look for bugs in honest nodes, and a bug strikes more than once.

The price falls on the builder's host, which keeps 598 kB of tags for each full-size slot (simulated). Remaking the grid
from the seed would cost no bytes, but would call the coder under test, and would know nothing of clients' payloads or
of forged grids.

Once rows were served too, a full-scale slot of `hostile-liar` left 4.0 to 4.3 MB with those tags (simulated), which comes
to about 250 KiB for 100 nodes and 7 slots.

On three hosts of 104 or 105 real processes (`calm`, scaled down to grid 16), 7 slots left 169 to 177 KiB of history on
each.

## How it is stored

JSON lines, one gzip file for each slot. A binary format was not built: text already fits the budget, and anybody can
write their own checker with `zcat`. An entry is filed under the slot that it is about, even an hour later, so checking
needs memory for one slot: 0.55 s and 45 MiB for the slot above (real time, one core).

A real process writes each sync and vote through to its own journal before acting on it, and does not sync the journal,
which would compete with the sync that is being timed. So a kill loses only the sums since the last flush (traffic,
served cells and milestones), while a real power cut can lose more.

The recorder's own functions, hashing and compression took 1.2% of the simulator's time (`hostile-liar`, scaled down to
grid 64, by `perf`). That leaves out its share of parsing datagrams, which took 4.7% for recorder and protocol together.

## Hosts that fail

A lost host's nodes are misses, because every host records the whole roster. A late or overloaded host is named in a
warning and excuses nobody: its nodes stay steady, and each one that missed is a miss. Those that were on time all the
same count as on time, because they were. Nothing in the records can tell a host that died from
one that the test removed, so that takes `--removed-hosts`.

## One exception to `decided`

A node is steady by the true clock, but `decided` goes by its own. Random runs found members whose clocks were 0.4 s slow
and that were paused at 4.2 s: steady, and yet frozen with time still on their clocks. No node can pass that without
knowing its own skew. Such a member is *cut short*. It need not have a verdict, but it stays steady, counts as a miss,
and may not write a late "available". This is looser than the rule's letter, so a run that uses it says so in a warning.

## Do the checks catch anything?

`crates/lab/tests/planted_bugs.rs` wires a defect into real nodes in a small simulated run, after showing that the run
passes without it.

| Check | Planted bug |
|---|---|
| `sampled` | decides without its samples; takes a flipped bit for a sample; draws again |
| `decided`, `available` | never writes a verdict; writes "available" after the deadline |
| `durable_first` | votes while the sync is under way |
| `unchanged` | decides a slot again after losing its disk |
| `retrievable`, `audit` | says that custody is saved without writing it, and is restarted |
| `no_wrong_bytes` | serves a flipped bit |
| `none_available`, `only_victims` | trusts the header of a withholding builder |
| `reads_succeed` | ignores readers |

One wrong guess: the first version of the last test ran a single slot, in which no blob is old enough to read, and
`reads_succeed` passed on no reads at all. Every check now shows how many cases it examined, and that case draws a
warning.

## What the checks cannot see

- Whether a draw was uniform and secret. They see that it was made once, before any request, and has enough cells.
- Coded pieces and pages. A wrong one shows only when it leads to a wrong cell or a missed deadline.
- Whether a disk kept its word. A sync that returned counts, unless the node later shows another verdict.
