# Port mapping, and the doctor

**Problem.** Tried as a new user would, a node needed a fixed public address, and failed almost silently without the right one. With a
wrong `public_ip` it logged "no header arrived" in seven slots of seven. With `[::]` for discovery and an IPv4 `public_ip` it found only
the builder. [A node names its own address](addresses.md) has the protocol's half. This is how a node learns that address, and how it tells
its operator what is wrong.

## Which library

| Option | Verdict |
|---|---|
| `portmapper`: UPnP, NAT-PMP and PCP behind one watch channel | Read, and not built. It learns the router's address only when it renews, once an hour, and it cannot be told which public port to ask for first. |
| `igd-next` alone, as Lighthouse has it | No NAT-PMP or PCP. |
| **`igd-next` and `crab_nat`** | 270 lines of our own around them, for leases and fallbacks. |

The public port matters. *Real*, on Linux with nftables and miniupnpd 2.3.1: a mapping is only a rule for what comes in. What goes out is
masqueraded from the port's old number. So under another number, what peers see is **not** where they can reach the node, and no vote
among them could ever give the forwarded port. The router or the operator must. discv5 also lists a peer only if its record agrees with
its source, so such a node asks questions and is not asked any. That is why each port is asked for under its own number first.

NAT-PMP is tried before PCP, against the advice of RFC 6887. PCP ties a mapping to a nonce, which a restart loses.

The router is asked for its address every 2 s, and every 150 ms until a slot's deadline. [The first figure alone was a hole](addresses.md#moving).

## A closed NAT looks open

The first plan was to call a node reachable once peers had proven its address. But a node that sends to a peer opens a hole for that
peer's answer. So behind a NAT that forwards nothing, every proof would pass, and the holes would close two minutes later. The node would
go on counting on witnesses that cannot reach it. In a small network, which talks to everybody in every slot, no test would have shown it.

Hellos therefore leave from a second port, to which nobody ever sends. Such a NAT lets none in, the node validates nobody, and it is not
ready. A NAT that filters by IP address alone, and not by port, still passes. So does a colluder, who can answer through the hole.

## What the doctor measures against

| Option | Verdict |
|---|---|
| Public STUN, NTP and speed-test servers | A third party for every validator, and nothing that a closed network can reach. |
| Any peers | Most may lie, and could have every operator chase a fault that is not there. |
| **The boot nodes, over discv5's `TALKREQ`** | The operator chose them, their port is open, and it needs no key and no chain. |

A link's rate is the spacing of the answers to 300 requests that are sent at once, with either the requests or the answers padded. The first
half is left out, since a shaper lets a burst through. *Real*: a 10 Mbit/s `tbf` measures 9.8. An unshaped link measured anything from 850 to
15,000 Mbit/s, which shows how the process was scheduled. So the doctor says "at least", and judges nothing over 80 Mbit/s. A boot node serves two
such measurements in a slot, and none while it decides.

## On real NATs

`tests/at-home`, *real*, 13 validators and a builder at grid 16. Each home is two network namespaces.

| Home | Outcome |
|---|---|
| UPnP; UPnP under another port number; NAT-PMP; PCP | Each joins with no address in its configuration, votes on time and serves reads. |
| No daemon, and port 40000 forwarded by hand | The same, with `public_port`. It learns its IP address from its peers. |
| Three of those change their address at one moment | All three vote in the next slot. |
| A NAT that lets nothing in | The doctor fails before the node has started, and the log says so 33 s after it has. |

`tests/ip-families` has nine validators with IPv4, six with both and one with only IPv6. The last is not ready, and says why, until enough have both.

## Left undone

- No pinhole is opened in a router's IPv6 firewall. IPv4 is preferred, so that costs only peers that have nothing else.
- Datagrams of over 1,452 bytes would be fragmented over IPv6 on Ethernet. The longest that a node sends is a seed, of 1,441.
- A router keeps an entry for each peer and port, up to 20,000 of them. No real router has been tried.
