# Finding a Keccak commitment

**Problem.** A rollup may name its payload by its Keccak-256 alone. Any gateway must then find it
for an hour, with the builder gone and after its own restart. A wrong 404 halts the rollup, and a 503
only delays it.

## Options

None of the losers was built. They fail a requirement, so there was nothing to measure.

| Option | Why not |
|---|---|
| Remember puts on the gateway's disk | Only that gateway can answer, and only while it keeps its disk. |
| Ask the builder | It may be gone, and it may lie. |
| Publish digests to a DHT, or between gateways | A second store to defend against 60%, and it can never show that something is absent. |
| **A table at the start of each blob, which every gateway reads** | It costs one read a slot, of one column and a manifest: 182 KB at full size (*derived*), and 55 MB after a restart. |

The table is under the same commitment and custody as the payloads, so it is available exactly when
they are. A put is confirmed only if the table lists it, so a builder cannot publish a payload and
hide it from the others. Gateways store nothing.

A table can also list a digest falsely. An independent check gave a confirmed payload's digest to 32 MiB of zeros in 22 later blobs. A gateway on
another archive read the newest listings first, and ran out of patience before the true one. It now tries the last hour's from the earliest, since a
builder can list a digest only once it has seen it. Searching the sealed volumes first would do too, but would make every such get wait for the archive.
The seeded histories had such lies, and missed this because every read in them took 100 ms.

- **No order is enough.** A builder that is offered a payload knows its digest before it is published, and can lie first. Trying the shortest listing first
  would not help a long payload. So a gateway remembers the listings that it has refuted, and each costs one read. With 50 such blobs before the true one,
  the third get succeeds (*simulated*).
- **One false listing turned a withheld batch's 404 into a lasting 503,** because other bytes in a payload's place were taken for a doubt. They are none: a header
  has one blob, so every gateway finds the same. A record that the archive has yet to take still denies nothing.

A listing that nobody can read any more stays a doubt ([limits](../SECURITY.md#what-is-not-covered)). To settle every listing in time, each gateway would have to
read every blob, which is what keeping everything does.

## When is a slot known to be empty?

*This rule gave wrong 404s, and [the chain's decisions](decisions.md) have replaced it.*

This was the hard part. With the builder gone, every slot is unreadable, and an honest "never put" would
be a 503 for ever. The gateway's own "unavailable" is not enough: it may have been cut off while
another gateway rightly confirmed a put. Nodes have no message for "I do not have that slot", and one
from a stranger would be worth little. But they do answer a reader's first request with a cookie, which
shows that they are alive. So a slot is empty if this node saw no header, and three quarters of the
peers asked are alive and have none. A blob can become available among 35% of the nodes, so a half would
not do. The finding is tested again each time that its age doubles. docs/gateway.md says what is left.

The first version decided which slots had started by the gateway's own clock. One that had stepped back
would have skipped the newest slots and said 404. It now takes the later of that clock and the time
implied by the chain's last announcement.

## What the load test changed

In `tests/gateway-under-fire` (*real*, 400 nodes, grid 64, a busy machine), a gateway that had joined by
discovery came back from SIGKILL with an empty view. Its first reads had nobody to ask and ran out their
patience, and 106 of 834 gets ended in 503. Nodes now keep their view on disk, and in the next run it
was 1 of 747.

The same run found a bug in the lab. A builder wrote down what it had committed to only when it had
finished seeding, so killing it just after a put made 332 right verdicts look false. A thread now writes
that at once.

The independent check then found a gateway, restarted with an empty disk, that said 503 for 34 s about
payloads in readable blobs. A failed read of a table was retried after a quarter of the slot's age, which
punished old slots for reads that had begun with no peers. Now nothing is read without peers, the wait
grows with the failures, a waiting get cuts it short, and every slot gets a short first try before any
gets a second.
