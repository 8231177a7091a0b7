# ports-21: thousands of connections take a gateway above 500 MB

**Open.** It is what remains of [open-18](open-18.md).

**Showed.** Two keys kept 4,000 connections, each with 30 kB of an unfinished request. The gateway had 222 MB without any payload, and 454 MB once 16,000 had come and gone (real, one run). Thousands of small waiting puts have taken one to 515 MB.

**Cause.** A connection takes up to 48 kB, and is bounded only by their number: a third of the limit on open files, and 16,384 at most. That is 260 MB under the systemd unit (derived), beside 335 MB of payloads.

**Not built.** Each waiting put needs a connection. To count those in the budget would allow about 2,000, which is half of the small puts that one blob holds (derived). The buffers are hyper's, which cannot be shrunk while a connection is open.

**Tried.** With heads limited to 8 kB the marked test passes, at 38 MB, but only because its connections are closed. 4,000 with heads just under that limit took 140 MB (real, one run), which is about 27 kB each, and an upload still grows a buffer to 32 kB. The worst case would stay, so that was not kept.

**Test.** `crowd_of_connections` in `tests/operator_cases` is expected to fail.

**Found by.** The project's own checks.
