# outside-7: a path that drops long packets failed no check, and no least kernel was named

**Showed.** Where packets over 1,280 bytes vanished, a node kept its peers, said `no_header`, and passed every check (real). A kernel before 4.18 ignores the request to segment, and would send runs of datagrams as one (read).

**Cause.** Every probe is short, since discv5's packets are at most 1,280 bytes.

**Fix.** The check `mtu` fails if the chain accepts a blob, and the node has had packets but neither a header nor one as long as a page. A first version took 1,400 bytes for a page, and blamed the path for a wrong clock on a small grid. The socket asks the kernel for what it needs when it is bound.

**Test.** `long_packets_vanish`. The kernel's check has none, as no old kernel was at hand.

**Cost.** Only a running node can tell.

**Found by.** An independent check against outside services.
