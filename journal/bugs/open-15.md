# open-15: a stranger can draw tenfold answers from the discovery port, or crowd it

**Showed.** A stranger who had filled a bucket and made a handshake drew 9.6 times what it sent, to its own address (real). A flood of a few Mbit/s also crowds out the port's answers, and addresses in hundreds of networks can crowd a boot node's table.

**Cause.** discv5 answers a short request with its own record and up to three others, and a question for callers with up to 1,100 bytes. The node bounds its answers in all, and a newcomer is a stranger too.

**Open.** No fix was built. Three times a request leaves room for one record (derived), and discv5 adds its own on request, with no setting against that and no hook that sees a request's length. Questions for callers would have to be padded, which a newcomer of bb811bb2 does not do.
The answers go only to an address that has made a handshake, so they cannot be aimed at a third party.

**Test.** `discovery_amplifies` in `tests/operator_cases` is expected to fail. It shows only the first of the three.

**Found by.** The project's own checks.
