# health-10: a running node does not warn of small socket buffers

**Showed.** Only `doctor` judged the buffer, so `/v1/checks`, the log and the alerts never had it (real).

**Cause.** The check was not among those that a node makes of itself.

**Fix.** A node makes it at its start.

**Test.** `buffers_are_checked` in `tests/operator_cases` failed before. It leaves the kernel's setting alone, so only `a_stock_buffer_is_too_small_only_for_a_large_grid` shows the check failing.

**Cost.** None.

**Found by.** A tester, as a lead.
