# clients-44: a Java producer stored `?` for an unpaired surrogate

**Found by** an independent test of the clients.

**How it showed.** A key that was cut inside a surrogate pair was accepted as `m?`, which HTTP refuses.

**Cause.** `String.getBytes` replaces such a character.

**Fix.** `send` refuses the record, and `ColumnBuilder`, which `Batch.fromRows` uses, throws.

**Cost.** One more pass over each string.

**Test.** `NativeIngestTest.refusesAnUnpairedSurrogate` and `AmbiguousInputTest.refusesToBuildABatchWithAnUnpairedSurrogate`.
