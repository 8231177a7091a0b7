# Telling the chain of confirmation, and what a chain does with it

**Problem.** A member that passes by silence can be fooled through its link. It now fetches the whole blob afterwards, and so finds out. That
is worth nothing unless its consensus client and its operator hear of it, also across a restart, and unless a chain can use it without losing liveness.

## The interface

| Question | Choice | What lost |
|---|---|---|
| Where does it go? | A resource and an event topic of its own | A field of the verdict. A verdict never changes, clients and checks compare its JSON, and a node can confirm a slot on which it has no verdict. |
| What is on disk? | The blob, and nothing for "unconfirmed" | A record of each failure. It would have to be taken back when a second try succeeds, and a crash in the middle leaves none anyway. |
| What does "unconfirmed" mean, then? | The node neither has the blob nor is fetching it | A fourth status for "never tried", which a restart could not tell from a failure. |
| A node is stopped while it confirms | It starts again for its last verdict, once it has joined | Doing nothing. The alert is a counter's increase, so whoever could crash a fooled node would also silence it. |
| When does the alert fire? | On one unconfirmed "available" | A rate. One is enough to have voted for a withheld blob. A denied member that fails to confirm is counted, and raises none. |

## The example chain

The aim is that no blob is finalised on silence that was not confirmed. There were two places to enforce that.

| Option | Verdict |
|---|---|
| A validator whose node is unconfirmed does not prevote for the blob | Not built, since it can stall. Flood 40% of the validators in an honest slot: the blob lacks two thirds of the prevotes, and the others refuse an empty block as censorship. Nor could anybody check a block afterwards. |
| **A member holds its own vote back until its node has confirmed** | Every honest vote in a block then rests on a count or on the blob, and a quorum has honest votes in it. The rules for blocks did not change. |

A validator whose own node is unconfirmed therefore still follows a block that has a quorum of such votes. It has the committee's proof, which is better than its own doubt.

The price is time. Votes were due at 4.3 s, and a confirmed one can come at 12 s. Waiting that long in every slot without a quorum would make each absent builder cost
8 s more. A signed "I am confirming" would need a message of its own, because the vote itself cannot be shown: whoever sees it can put it in a block. So a
validator waits longer only if its own node said "available". A slot that is confirmed at 9 s delays the next by 5.5 s (*derived*).

`tests/real-chain-silence` runs this on the real engine. A network small enough for that test always holds its blobs, so a proxy rewrites the nodes' events.
