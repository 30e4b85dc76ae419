# io9-8: a Java producer with a stale schema refused valid longs

**Found by** an independent test of the clients.

**Symptom.** After an edit that it had missed, and without a layout for 5 s, it refused a `Long` above 2^53 for a former `double`, and nanoseconds for a new `timestamp` under `epochUnit: ms`.

**Cause.** It types such a record by the stale schema, and sends it as a batch, to which the ingestor's options apply.

**Fix.** A long that a double would round is sent as an `int`.

**Test.** `RowBufferTest`.

**Remains.** A request cannot say that its longs are nanoseconds, and the producer does not know that the new field is a `timestamp`. An `Instant` is not affected.
