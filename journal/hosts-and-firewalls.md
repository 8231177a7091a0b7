# Source addresses, a node's own address, and firewalls

**Problem.** A tester built nineteen cases from other projects' bug reports and from the RFCs, and ran them on real programs in network
namespaces. Eleven failed, most with `/health` at 200. This entry has those about hosts. The others are in [shallow queues](shallow-queues.md)
and [path probes](path-probes.md). All figures here are *real*, in namespaces.

## Which address a datagram leaves from

A socket on `[::]` was told its source once, at the start, and took a successful `bind` for proof that the address was local. With `ip_nonlocal_bind` all
7,000 sends were refused. An address that came five seconds late served no reader. Discovery set no source at all, so a boot node on a second address introduced nobody.

| Option | Verdict |
|---|---|
| Carry the local address through the machine, beside each reader's | Exact, but it touches every queue that holds a reader. Not built. |
| **The socket remembers where each peer last asked** (`IP_PKTINFO`), and otherwise sends from the announced address | The table has only those who asked elsewhere, 16,384 at most. One who is pushed out gets the announced address, and asks again. |
| List the interfaces by netlink | The systemd unit allows no netlink socket. |
| **Ask the routing table whether an address is local**, at each look for a move | Two system calls. |

Wrong guess: "a host sends to its own address from that address", on which a standby builder relied. IPv4's route to a *second* address is from the first, so a builder
that the chain named at a second address stood by for ever. IPv4 is now asked for a route *from* the address, and IPv6 for one *to* it.

discv5 does its own sending, with no source address. It gets a second socket on the same port, bound to the announced address while that is local, and is started again when that changes.
Its peers ask only at the address in its record. **Left:** where a NAT maps `public_ip` to a host's second private address, only `link.listen` can tell discovery which that is.
A public address is [not forced on a private network](bugs/outside-15.md).

## A node's own address

It was the source of the route to 192.0.2.1 or 2001:db8::1. A null route for those left a node with "no route to the Internet", and IPv6 privacy addresses had it announce
one that lasted a day. The route is now that to a public boot node, then to either of two addresses in each family that are only looked up, and last to a private boot node. The socket asks for a stable source (RFC 5014).
Other peers are not used, since they could then choose among a host's interfaces.

A host whose announced address is public sends nothing to a private, loopback or multicast one on a peer's word: no hello, no greeting, no look-up and no dial-back. An address from which that peer's datagram has come
is the exception, so that members in one private network still meet. Before, one validator that announced 10.0.0.2 drew a dozen packets a minute from every host.

## Firewalls

Hellos [must leave from a second port](at-home.md#a-closed-nat-looks-open), which the system chose. So did the doctor's, the check at a start and a boot node's dial-back.

| Option | Verdict |
|---|---|
| Document the ephemeral range | Every operator with a strict firewall would have to read that. |
| A third fixed port | It breaks every firewall that follows the guide. |
| Fall back to the main port after a refusal | A provider's firewall refuses nothing that the kernel sees. |
| **Discovery's port** | No peer sends to it from its protocol port, so a NAT still takes such a hello for a stranger's. `tests/at-home` passes unchanged. |

Hellos have a socket of their own on that port, so those to dead neighbours do not hold up discv5. A node without discovery has no second documented port, and keeps an ephemeral one, as does [an IP family without it](bugs/outside-14.md).
So do gateways, whose many reads at once would have to share the answers. A builder makes one read at a time, of its predecessor's table, so that uses its main port: the kernel steers readers' envelopes to a second socket.
 A refused send is logged with its port and its cause, once a minute for each cause.

## IPv6's headers

A builder sent 1.3% more than it counted. The pacer and the metrics now count 48 bytes for IPv6. The shares within the uplink, and a download's own pace, still reckon with 28.

**Tests.** `source_addresses`, `own_address`, `documented_ports` and `ipv6_headers` in `tests/operator_cases`.
