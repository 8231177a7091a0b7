# A second implementation, from the specification alone

**The problem.** A specification that has only ever been read by the authors of the code proves nothing: they fill its gaps
without noticing. So the light client in [`clients/typescript`](../clients/typescript) was written by somebody who had read
`spec/`, the README and the lab's manual, and none of the Rust, the Python or this journal. Every question was written down,
even if its answer could be guessed. The gateway's code was opened only after the client had passed every vector and read from
a live network.

## What the exercise found

**The bytes were right.** All 262 cases and sweeps of that day passed at the first run, and so did the first sampling, read and
rebuild against real nodes. The client computes the code by Lagrange's formula, where the Rust has an FFT and SIMD kernels, and
uses other libraries for every hash and signature. Its tests also implement what only builders and validators need for the
vectors of commitments, strands, MACs and the schedule. The prose of seeding, verdicts and the roll call has **not** been
implemented a second time.

**The gaps were in behaviour, and at the edges of the checks.** There were 14 questions, which
[the specification's entry](specification.md#the-second-implementations-questions) lists with their answers. Four mattered.

| Found by | What |
|---|---|
| Reading two chapters together | A blob's padding is not checked, but a proof takes it to be zero. A dishonest builder can publish a payload that has no proof. |
| Writing the transport | A reader had to repeat its request for every cookie, so a custodian could draw 1.2 KB for each 10 bytes, without end. |
| Guessing, and being wrong | "Decode from any `k`" made the check of a line depend on the implementation. The client took the first `k`, and the Rust takes the lowest. **Both passed every vector while they disagreed,** which is the case for asking even what can be guessed. |
| Running it | The first genuine proof was refused as `too_few_votes`. With 60% malicious the devnet's chain accepts on 7 votes of 32, and nothing tells a checker that. The quorum is an option of the tool and a field of the page. |

The specification's warning about Ed25519 was needed. The library's `verify` uses the cofactor even in its strict mode, so the
client does the equation itself on the library's points.

## The client's design

- **It asks only for pairs with paths.** Bare pairs would save a fifth of the bytes, but one wrong pair spoils a line and names no
  culprit. With paths, every datagram is judged as it comes.
- **Requests go to whoever has served, and nobody is banned.** A source address can be forged, so a bad answer only moves its
  custodian down the order.
- **A rebuild takes whichever half of the columns comes first.** The first version kept exactly as many columns in flight as it
  still needed. With all the data columns withheld it waited for the dead ones in turn, and took 21 s at side 16. Fetching 24 at a
  time until there are enough was both simpler and quick.
- **No FFT.** A light client reads a few columns, and the formula is the one in the specification. The price is paid for whole blobs:

| Real, 8 nodes on loopback, sharing 4 cores with the client; one run each | Side 256, 8 MB | Side 512, 33 MB |
|---|---|---|
| Sample 75 cells, with Node's start | 0.6 s | 0.9 s |
| Read the payload from its data columns | 6.2 s | not run |
| Rebuild it with half of the data columns lost | 9.8 s | 51 s |
| Check its proof | 2.1 s | 8.2 s |
| Fetch and check it in Chromium | 1.8 s | not run |

## The live test

Four bands need 256 validators, and `scenarios/real/light-client.toml` has just that many, at side 32. With 75 samples each, on four
shared cores, only 33 to 64% of the committee was on time. Their own sampling is not what is tested, so the scenario
gives them 12, and the client still draws 75. The test asserts no deadline, and reads only a slot that the chain has accepted. It
also asserts that the client was sent corrupt cells: 35 and 40 of its requests were ended by one, in two runs.

An honest builder never spoils a column or withholds one, so those cases run against small custodians inside the client's own tests.

## The page

It is one generated file of 80 KB, committed beside the routes and embedded in the binary. Building it from `build.rs` would make
everybody who compiles a node install npm, and loading libraries from a CDN would add a party to trust. A test fails if the file
differs from what its sources give. Its content security policy names the hashes of its one script and its one style.

A browser has no UDP, so the page cannot sample. It checks proofs, and says that the table of slots is only the gateway's word. By
default the validator set comes from the same gateway as the proof, and so does the page itself. That catches a damaged archive or a
bug, and not a gateway that lies, and the page says so. `axe-core` found no violation in light, in dark or at a phone's width, in a
run by hand.

Left alone: the check runs on the page's main thread, which a payload of many megabytes holds up for seconds.
