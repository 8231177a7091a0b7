# gateway-52: a get that hung up kept its read, and one key shut out the others' gets

**Showed.** One key asked 48 times for a whole blob that was not in the archive, and hung up each time. Another key's get of 7 bytes then got a 503 after 60 s (real, scaled down).

**Cause.** A key's shares ended with its call, and the read from the custodians went on, on a thread of its own. So one key held all 32 threads and their part of the link.

**Fix.** A read ends at its next turn once its caller has gone. That also ends those that the archive has overtaken. Its list of peers is blamed only if the read was overdue by then.

**Test.** `a_read_ends_when_its_caller_has_gone`. In the tester's run the other key's get now takes under 0.1 s (real, scaled down).

**Cost.** None. Nobody could use what such a read brought.

**Found by.** A tester.
