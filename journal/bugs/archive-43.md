# archive-43: two gateways on a throttled store refused a put

**Showed.** `throttled_store` failed in one run of CI. A write of `inventory/facts/0` got 429 seven times in 2.8 s.

**Cause.** Since gateway-85's fix, each gateway writes that name before the record too, and puts wait for that.

**Fix.** A write is repeated twelve times in place of six, still within 10 s.

**Test.** `throttled_store`, which shows it only now and then. With the fix, 8 of 8 copies passed.

**Cost.** A write to a dead store fails after 4 to 10 s, in place of 2 to 5.

**Found by.** CI.
