# proofs-19: members who posed as holders shut the light client out

**Showed.** With 240 colluding members who answered only the search for holders, the light client failed on a readable blob of 8 MB (real reader, 4,096 scripted custodians, grid 256). It came with the fix of [proofs-8](proofs-8.md).

**Cause.** An answer to the search gave a member the best rank for every column, and each search wiped its misses.

**Fix.** The search changes no rank. Those who answered it get every other request, and more only while they serve them.

**Test.** "members who answer only the search for holders do not get every request", in `clients/typescript/test/reader.test.ts`.

**Cost.** Such members still waste half of the requests once a search has run.

**Found by.** A tester.
