# health-8: an abandoned upload makes a gateway unready

**Showed.** A client announces a long put and hangs up. If a short put is then late for any reason, the store is tested for the long one, for half an hour.

**Cause.** The check before an upload noted its length as taken on. So did a put that was refused for lack of room.

**Fix.** Only a put that has been uploaded and admitted counts.

**Test.** `an_abandoned_upload_asks_nothing_of_the_store` in `hard_cases/readiness/probes.rs`.

**Cost.** None.

**Found by.** A tester.
