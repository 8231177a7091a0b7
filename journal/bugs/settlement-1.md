# settlement-1: one term without enough keys ends a contract for good

**Showed.** Two of seven validators had no signer's key in term 1, so nodes refused that term. Term 0 then never handed over to term 2, although the contract would have taken it.

**Cause.** A signer handed over only to the next number, so that a term which it had missed could not be passed over. It could not tell such a term from one that it had refused.

**Fix.** The term is taken as *void*, which is final. A signer hands over once every number between is void.

**Test.** `the_term_before_a_void_one_stands_in_for_it`.

**Found by.** An independent check.
