# checks-3: a crash or a panic failed neither a test nor a devnet

**Showed.** Real. A case passed although its node had aborted, or had logged a panic. A devnet ended with status 0 after a node or
its gateway had aborted.

**Cause.** `passed` in the harness looked at no process and no log. The devnet's supervisor only printed a member's death, and
started its gateway again without a word.

**Fix.** `passed` fails on an end that the test did not cause, and on a panic in any log. A test that makes a process crash names
it. The devnet writes crashes, and panics in its two logs, into `host.json`, and the check `complete` fails on them.

**Test.** `tests/harness-notices-crashes` and `tests/devnet-notices-crashes`.

**Cost.** None.

**Found by.** The review.
