# outside-5: keys were refused as people save and mount them

**Showed.** A key from a Kubernetes secret (root's, mode 0440) was refused. An encrypted key with a blank line after it was refused as a wrong password, and one with a byte order mark as no key. `put` panicked on a full standard output, and the commitment was lost (real).

**Cause.** Any group bit counted as exposure. Each file had its own way to become text, and every failure to decrypt was blamed on the password. Results went through `println!`.

**Fix.** A file of root's may be read by its group, unless the node is root itself. One function decodes all text files. A password is still taken byte for byte, or keys that were made with a marked one would no longer open. A result that cannot be written goes into the error.

**Test.** `files_as_saved`.

**Cost.** None.

**Found by.** An independent check against outside services.
