# clients-39: a Java producer's first record after a change from `int` to `timestamp` was refused

**Found by** an independent test of the fix of clients-1.

**How it showed.** A Long of epoch nanoseconds failed once with `INVALID_RECORDS`.

**Cause.** It was encoded under the former schema, and `binary` input converted only between `int` and `double`.

**Fix.** An `int` fills a `timestamp` as an epoch number, by default in nanoseconds.

**Cost.** None. The reverse change still refuses the first record, since an encoded timestamp may have been an Instant, which is no `int`.

**Test.** `NativeIngestTest.acceptsEpochNanosAfterAnIntFieldHasBecomeATimestamp`.
