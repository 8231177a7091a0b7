# settlement-6: a gateway that restarts after a change of term files a put under the old one

**Showed.** A put in the first slot of term 1 was listed under term 0. The relay offered it before the handover, and skipped it for good (real).

**Cause.** The chain repeats its terms one at a time, and meanwhile the gateway takes the last that it knows for the present one.

**Fix.** The gateway cannot know of a term that it has not been told. So a slot's number decides whose it is when the list is served, which also corrects what older versions filed. The relay goes by the number too.

**Test.** The case `settlement_objects`, and `a_root_that_is_listed_under_the_term_before_…`, in `crates/relay/tests/stories`.

**Cost.** The gateway lists the term before too, every ten minutes.

**Found by.** A tester, on real processes.
