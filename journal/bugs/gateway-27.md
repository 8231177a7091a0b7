# gateway-27: with builders that take turns, a put could be published twice

**Showed.** Two builders alternated. 9 of 120 puts that came in the last 20 ms before a slot were in two accepted blobs, and 17 of 40 with a
clock 0.25 s behind (real).

**Cause.** An offer stood for 24 s from its arrival. One that came just after its slot's start still stood at that builder's next turn, two
slots later, when the other builder had published it.

**Fix.** An offer names its slot (admitted-14), and is taken only for a slot that starts less than 24 s after that one.

**Test.** The case `builders_take_turns`, and the test of admitted-14.

**Cost.** None. Builders must be upgraded for it to work.

**Found by.** A tester.
