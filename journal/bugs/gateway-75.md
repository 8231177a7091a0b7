# gateway-75: a whole blob's get starves beside other keys' small gets

Open.

**Showed.** Beside five keys with 40 small gets each, all from custodians, a quiet key's get of 33 MB ended in 503 after 60 s. Alone it takes 3 s (real, once).

**Cause.** By reading, the link to the custodians is shared equally among reads, whatever their keys and lengths.

**Tried.** The get now has its memory, which it also lacked. Shares by length would slow the read that confirms a put: see [the ration](../rationing.md). Shares by key are left to try.

**Test.** None yet.

**Found by.** An independent check.
