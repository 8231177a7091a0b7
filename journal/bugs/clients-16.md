# clients-16: under Node, the TypeScript client gives up after 300 s

**Showed.** With finality after 320 s, a get of an unknown commitment failed at 301 s, while the command line got its 404 (real).

**Cause.** Node's `fetch` has its own limit on the wait for an answer's head, which came before that of [clients-13](clients-13.md).

**Fix.** Each request passes a `dispatcher` that lifts that limit, and hands on to the program's global one.

**Test.** "Node's own limit on the wait for an answer ends no call", in `gateways.test.ts`. It passes on Node 20, 22, 24 and 26, and fails on each without the fix. At first its set-up made a new agent from the class of the global one, which on Node 26 is a wrapper. It now wraps whichever dispatchers there are.

**Cost.** The client depends on the symbol under which all copies of `undici` share their dispatcher. A browser's own limit cannot be lifted.

**Rejected.** An `Agent` from the `undici` package would bypass a program's proxy, and would have to be kept out of the page.

**Found by.** A tester, on real processes.
