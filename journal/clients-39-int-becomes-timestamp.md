# clients-39: a Java producer's first record after a change from `int` to `timestamp` was refused

**Found by** an independent test of the fix of clients-1.

**How it showed.** A Long of epoch nanoseconds failed once with `INVALID_RECORDS`.

**Cause.** It was encoded under the former schema, and `binary` input converted only between `int` and `double`.

**Fix.** An `int` fills a `timestamp` as an epoch number, by default in nanoseconds.

The server cannot convert in the other direction, since an encoded timestamp may have been an Instant, which is no `int`. The producer therefore
remembers which values were Instants. After a refusal that names a timestamp field, it fetches the layout and resends each Long under the field's current type.

**Cost.** Two round trips after such a refusal. Later requests wait for the resend, as in clients-1.

**Test.** `NativeIngestTest.acceptsEpochNanosAfterAnIntFieldHasBecomeATimestamp` and `acceptsALongButNoInstantAfterATimestampFieldHasBecomeAnInt`.
