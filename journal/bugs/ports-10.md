# ports-10: a named node writes lines of its choice into a gateway's log

**Showed.** A refusal whose message had newlines became a log line of its own, with a raw terminal code (real).

**Cause.** The log wrote each field as it was.

**Fix.** Control characters are spelt out where text leaves the process: in every field of the log, and in what a command prints. So no place that makes an error has to remember it.

**Test.** `forged_log_lines` in `tests/operator_cases`.

**Cost.** Fields' names are no longer in italics on a terminal.

**Found by.** A tester, on real processes.
