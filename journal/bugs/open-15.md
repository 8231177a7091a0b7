# open-15: a stranger can draw tenfold answers from the discovery port, or crowd it

**Showed.** A stranger who had filled a bucket and made a handshake drew 9.6 times what it sent, to its own address (real). A flood of a few Mbit/s also crowds out the port's answers, and addresses in hundreds of networks can crowd a boot node's table.

**Cause.** discv5 answers a short request with up to 16 records. The node bounds its answers in all, and a newcomer is a stranger too.

**Open.** No fix was tried. To answer strangers with at most three times their bytes would give a newcomer four or five records for each request.

**Test.** `discovery_amplifies` in `tests/operator_cases` is expected to fail. It shows only the first of the three.

**Found by.** The project's own checks.
