# keys-5: replacing a network key by the manual mutes that validator's builder

**Showed.** A validator that also builds under its number followed the three steps. Its builder published nothing in five slots of five, and said 206 with the true reason (real).

**Cause.** A number has one network key, for its builder too, and the steps named only the node.

**Fix.** The first step now names the builder.

**Test.** None in the suite, since no code changed. The tester's control follows the new words, and lost no slot.

**Cost.** None.

**Found by.** A tester.
