# Sharing a port's time by party

**Problem.** The runtime shares its workers by task, and each connection is a task. So one key with thousands of connections took nearly all the time, from other keys and from the consensus client
([ports-1](bugs/ports-1.md), [ports-5](bugs/ports-5.md)).

| Option | Verdict |
|---|---|
| A cap on each key's connections | An honest batcher has one for each waiting put, which can be thousands. |
| A lock for each party | On one thread it is never found taken, so nobody queues. |
| Round robin among parties | A poll serves up to 16 pipelined requests, of any cost. A gateway with 2,000 cheap offers would wait for 2,000 costly polls. |
| A thread for the chain's routes | They share the port, and a connection shows whose it is only with its first request. It does nothing for other keys. |
| **Start-time fair queueing by processor time** | It needs no list of what is costly, so a new route is covered. |

Only the last was built. A connection yields once while it holds its turn, so that the sockets are polled and the others can join the queue. There is one turn less than there are workers.

The first version let a call in progress wait behind all its party's new requests. It could meanwhile hold a turn at the store, for which other parties waited (by reading). Now a party begins one request in each round of its connections.

With 1,000 connections that each keep 128 offers waiting, another gateway's call waited for 16,573 of them before, and for 16 with the first version (real, medians of 21).

**Not covered.** Hashing on blocking threads is bounded by the rations of memory, and is not charged. A request waits as the party that last used its connection, so the consensus client should not share a proxy's connections with rollups.
