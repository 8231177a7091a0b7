# clients-5: the page calls honest listings wrong after a change of stakes

**Showed.** Four slots got "Wrong proof (too_few_votes)".

**Cause.** The validator file that the user had chosen for one payload was used for every slot of a namespace.

**Fix.** A slot of another set is "Not checked", with the file's name. The page and `verify` also tell seats from voters.

**Test.** "a validator set of other slots judges no listing", in a browser.

**Cost.** None.

**Found by.** A tester, on real processes.
