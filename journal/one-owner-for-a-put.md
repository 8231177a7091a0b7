# One owner for a put

[The log of puts](a-log-of-puts.md) has replaced this design, whose code is in 4bc85499.

## The problem

A put's state lay in the outbox, the trails, the outcomes and the arrears, and each request ran its own loop over them. Testers showed second copies, changed outcomes, broken order and wrong charges (puts-1 to puts-11).

## The design

| Question | Who answers | Durable before |
|---|---|---|
| Who may offer this payload, and behind which other? | `Outbox`, which does no I/O | the 202: a file for each ticket |
| Which slots may have it? | its trail, or else the archive's last offer | the offer |
| Has it ended? | the archive, with a week's copy in the notes | the status |
| What does it owe? | one hold in the quota's file | the offer, or the ticket |

No two of these need a common commit. Each is written before the step that it guards, and a later run that finds only the earlier one asks the ledger.

## Options that lost

| Option | Why it lost |
|---|---|
| An embedded store with transactions | The worst bugs come from a folder that goes back in time, which no local commit prevents. The archive has to be asked anyway. |
| After every start, no offer and no 404 until any offer has lapsed | It costs each start 32 s (derived). A gateway that is killed every 25 s would publish nothing. |
| Telling a copied folder by its inodes | A snapshot keeps them. |
| Waiting for every record of the last half hour, however long | One lost blob would stop all puts for half an hour. |
| Telling a recalled put's outcome by its time | Clocks are wrong. A slot number in the ticket needs none. |
| Letting a follower go into the slot after its undecided predecessor | If only the first slot fails, the order is broken for good. |
| Several predecessors for one payload | Two clients can ask for opposite orders, so some puts must be refused anyway. |

## Results

`put_model` draws two gateways on one archive, crashes in any write, power cuts, restored folders, shared bytes, hang-ups, four delays of decisions and three notices (simulated).
It fails on bb811bb2. On the new code it found four more mistakes within 1,400 seeds: three late 202s ([puts-5](bugs/puts-5.md)), and a second restart after a restore that forgot the unknown offers.
A second set of seeds draws any notice, and also kills a gateway before or after any write to the archive.
