# security-17: after a restart with the boot node down, a validator's gateway gave no 404

**Showed.** All members were restarted with their disks, and all clocks were right. The gateway had a full view, and gave 503 in place of 404 for the five minutes that it was watched (real).

**Cause.** A node kept its peers' addresses, and none of discovery's records. So nobody could call on anybody, and the gateway had no peer to ask for the time.

**Fix.** A node keeps up to 64 records of peers in its view, in `records.txt`, and gives them to discv5 when it starts. They are hints: addresses are still proven, and times are signed.

**Test.** `restart_without_boot`.

**Cost.** One more small file, which is written at most once in a slot, and only if a record in it is out of date or there are more to keep. An earlier version has left none, so the upgrade needs a boot node or a named node.

**Found by.** A tester.
