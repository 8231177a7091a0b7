# ports-6: a removed API key keeps its streams

**Showed.** After SIGHUP had removed a key, its streams were sent every later listing, and kept their places (real).

**Cause.** A key was checked when a request began. Each long-lived route had to remember to check again, and the stream did not.

**Fix.** A connection is identified with a `Pass`, which the list of keys owns, and the accept loop closes it when that is dropped. No route takes part. WebSockets now run inside their connection's handler, and the offer port has passes too.
The latest key on a connection counts, since a proxy may bring several on one.

**Test.** `removed_keys` in `tests/operator_cases`.

**Cost.** A removed key's call in progress is cut off with no answer. So are the calls at an open gateway or builder when a reload gives it its first list.

**Found by.** Three testers, on real processes.
