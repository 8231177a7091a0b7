# settlement-14: `settlement deploy` loses the contract that it has made

**Showed.** After one failed request for the receipt, the command ended with neither address nor hash. With a late receipt it said that another transaction had been mined (real).

**Cause.** Only a prompt receipt counted as success.

**Fix.** The address follows from the nonce, and is printed before anything is sent. The contract's own state shows that it is there. Failures are outlasted for `--patience`.

**Test.** `a_deployment_*`, in `crates/relay/tests/stories`.

**Cost.** None.

**Found by.** A tester, on real processes.
