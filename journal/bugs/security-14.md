# security-14: a `keygen` that failed left a file behind

**Showed.** On a full disk it left an empty key file (real). The next try refused to replace that.

**Cause.** The file was created before it was written, and not removed on an error.

**Fix.** It is removed. Nobody has been told its public key by then.

**Test.** `durable_key`.

**Cost.** None.

**Found by.** A tester.
