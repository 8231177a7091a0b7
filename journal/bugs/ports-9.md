# ports-9: passwords and S3's session token reach the log

**Showed.** A URL in place of a list was quoted in the error, with its password. So was a password in `AWS_ENDPOINT` when the store failed. S3's answer to a wrong signature was logged whole, with the session token and a customer's encryption key (real, with a stand-in for S3).

**Cause.** The messages of serde and of the store's library were passed on as they were.

**Fix.** A configuration's error gives the key and what was expected, and no text of the value. Its URLs are `SecretUrl`s, which cannot be printed with their password. A secret in place of a file's name is refused unquoted.
Of an S3 error only the code and the message are kept. A store's errors, and all that a command writes to standard error, lose the passwords of their URLs.

**Test.** `errors_quote_no_value` in `crates/node`, `an_explanation_has_no_secret` in `crates/objects`, and `forged_log_lines` in `tests/operator_cases`.

**Cost.** The log no longer has the ID of a failed S3 request.

**Found by.** Two testers, on real processes.
