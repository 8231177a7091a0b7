# clients-7: TypeScript puts a URL's API key into its errors

**Showed.** `get` failed with the whole URL in its message, and `follow` tried for ever.

**Cause.** `fetch` refuses a URL with credentials, and quotes it.

**Fix.** `Api` moves the password into a private field and the header. The command line does not quote a URL that it cannot parse.

**Test.** "a URL's path and key are used, and the key is in no error".

**Cost.** None.

**Found by.** A tester, on real processes.
