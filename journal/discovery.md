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

## What plain nodes pay

A devnet's nodes share the binary, and start no thread for HTTP, `tokio` or discovery. They pay for its
relocations, which every process has its own copy of: `.data.rel.ro` grew from 62 to 221 KB (*real*). At
grid 16 a plain node had 4 threads and 1.6 MiB of proportional memory, and the gateway 9 and 4.9 MiB.
