# Discovery

**Problem.** A node must join from one boot address, over discv5. Its view needs most of the network:
custodians of every band, and enough peers for a roll call. A devnet's 10,000 nodes must not pay for
any of it.

## Getting a whole view

| Option | Verdict |
|---|---|
| Walk the discv5 table with `FINDNODE` | Every node would have to run discv5, and a devnet's do not. It stays for finding the first peers. |
| Rely on mates' introductions | They cover two bands a slot. |
| Pass on signed records by `TALKREQ` | Four fit a packet, and a signature does not show that anybody is at the address. |
| **Pass on contacts by `TALKREQ`, and challenge each address** | Nine fit a packet, and the door already had the challenge. |

The first plan was to trust the address in a signed record. A validator could then have aimed every
node's traffic at a victim. It also did not fit: discv5 signs with secp256k1, and the credential with a
third signature to tie the two keys together comes to about 310 bytes, against a limit of 300
(*derived*). Treating a record as hearsay solves both.

*Real*, on loopback: a newcomer to a devnet of 313 nodes had them all within 2.3 s of its start, and said
"available" in its first slot. Pages are asked for one at a time, so 10,000 peers would take about three
minutes at a round trip of 100 ms (*derived*). That is paid once, since the view is kept on disk.

## No peer is waited for

That design copied one peer's view at a time, page by page, and the peer said where each next page began. One that answered slowly held
a node for as many pages as twice the network has: about half an hour at 0.7 s a page, and hours with its "not now"s (*derived*).
Meanwhile it chose all that the node heard. `stalling_peer` shows it on real processes.

Since the chain now names the validators, a node knows whom it lacks, and pages are not needed. It asks about forty at a time, each
question to another peer, fifty questions a second, and waits for none. An answer can name only those that were asked about.

| Whom to ask | Verdict |
|---|---|
| Whoever is idle | Those who answer at once with nothing get most of the questions. |
| Any record in the discv5 table | Records cost nothing to make. |
| **The boot nodes, and one record for each validator that has proven that address** | Colluders get about their share of the table, and no more. |

With honest peers 10,000 validators take 5 s of questions (*derived*). *Real*, 40 nodes: `decoy_peers` takes 7 s and `stalling_peer`
12 s, set-up included. Made-up records can still crowd the discv5 table, which leaves a node to its boot nodes and to the peers that
it already has; if those are all colluders, its view stays thin.

The addresses of the last run used to count as proven, so a node whose peers had all gone was "ready". They are now challenged again.
Readiness first asked for 80% of the validators. That would have let a fifth of them, by not answering, take every gateway out of its
load balancer, so it now asks for no more than the member needs to do its work.

## What plain nodes pay

A devnet's nodes share the binary, and start no thread for HTTP, `tokio` or discovery. They pay for its
relocations, which every process has its own copy of: `.data.rel.ro` grew from 62 to 221 KB (*real*). At
grid 16 a plain node had 4 threads and 1.6 MiB of proportional memory, and the gateway 9 and 4.9 MiB.

## Our own requests, and what is kept

| `TALKREQ` protocol | What it asks |
|---|---|
| `larkspur/peers/2` | The addresses of up to forty validators that the asker lacks. |
| `larkspur/callers/1` | Who else has called on a boot node. That keeps sixteen callers for each of 256 networks (a /16, or a /32 in IPv6), so a stranger who fills its discv5 table hides nobody. |
| `larkspur/twin/1` | Whether another process runs with the asker's key. |
| `larkspur/progress/1` | How far the chain has got, before a gateway answers 404. |

A node keeps addresses and records in its folder, so a restart needs no boot node. If it is back within ten minutes at the same address, it takes over its last
view as it is, so that colluders cannot hide from it. Otherwise it proves each address again. Two custodians of a band who both lack the other's address never
meet, since nobody introduces them, so columns come later in thin views.
