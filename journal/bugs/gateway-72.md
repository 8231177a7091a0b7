# gateway-72: puts failed on a store that takes one write a second for each name

**Showed.** Four or five of 144 puts got 503 (real, with a stand-in for such a store).

**Cause.** `slots/SLOT` was written when the slot was entered, and again at its first put, to be sure that it was durable. All probes had one name. Three retries ended within the second.

**Fix.** In S3 whatever can be read is durable, so the second write is now a read. Probes take turns among 64 names. Two gateways still write the same names at the same moment, so a write is retried for at least 1.8 s.

**Test.** `throttled_store`, and `no_name_is_written_twice_to_keep_an_object_or_to_probe_a_remote_store`.

**Cost.** A write to a store that refuses connections fails after 2 to 5 s, and not within one.

**Found by.** An independent check.
