# health-2: the doctor blames a stopped consensus client on the firewall

**Showed.** On loopback, `reachable` failed with advice on firewalls, 35 s after the client had stopped.

**Cause.** Peers exchange hellos only under the keys of recent slots, and the check took any half minute without one for a shut port.

**Fix.** The check fails only after half a minute in which the node followed the chain. Otherwise it is unknown, and names the client.

**Not covered.** A client that stops before it has announced any slot looks like a chain that has yet to begin.

**Test.** `silent_client`.

**Cost.** None.

**Found by.** A tester, on real processes.
