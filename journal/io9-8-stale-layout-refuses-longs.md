# io9-8: a Java producer with a stale schema refused valid longs

**Found by** an independent test of the clients.

**Symptom.** After an edit that it had missed, and without a layout for 5 s, it refused a `Long` above 2^53 for a former `double`, and nanoseconds for a new `timestamp` under `epochUnit: ms`.

**Cause.** It types such a record by the stale schema, and sends it as a batch, to which the ingestor's options apply.

**Fix.** A long that a double would round is sent as an `int`.

**Test.** `RowBufferTest`.

**Second fix.** A `Long` for a new `timestamp` was still an epoch number, so without `epochUnit` 1,700,000,000 ns was stored as seconds. The record is now sent like any other of `send`, with the hash of its inferred schema.
The partition answers with its own schema, and the producer converts the caller's values to that. The test is `NativeIngestTest.readsALongAsNanosecondsInATimestampThatNoLayoutHasConfirmed`.

**Cost.** One more round trip for such a record.
