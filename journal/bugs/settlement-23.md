# settlement-23: replacing a network key by the manual silences the signer

**Showed.** After the last step the node signed neither roots nor the handover, and its checks passed (real).

**Cause.** The signer's key follows from `key_file`, and a running term names the old one.

**Fix.** A node that is given its next network key stores its signer's keys under a password that follows from that key, and finds them there after the change. The check `keys` fails while a term names a key that the node lacks.

**Test.** The case `settlement_signer_changes`.

**Cost.** Whoever has stolen the old network key can sign until the validator has registered again and that term has expired.

**Rejected.** To demand `signer_key_files` at registration does nothing for those who have registered.

**Found by.** A tester, on real processes.
