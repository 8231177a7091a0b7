# settlement-7: lost certificates and listings are never repaired

**Showed.** A root's certificate and its listings were removed seconds after the put. Two minutes later the proof still gave 425 (real).

**Cause.** The collector remembered that it had written an object, and never looked again.

**Fix.** One loop writes and repairs every kind of object. It reads each again after pauses that double from a slot to ten minutes, and at once when a client asks for it. Certificates of the last hour, and of handovers until they expire, stay in memory.

**Test.** The case `settlement_objects`.

**Cost.** About 36 small reads of the archive for each slot (derived).

**Found by.** A tester, on real processes.
