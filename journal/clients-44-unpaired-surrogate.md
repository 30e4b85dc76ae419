# clients-44: a Java producer stored `?` for an unpaired surrogate

**Found by** an independent test of the clients.

**How it showed.** A key that was cut inside a surrogate pair was accepted as `m?`, which HTTP refuses.

**Cause.** `String.getBytes` replaces such a character.

**Fix.** `send` refuses the record.

**Cost.** One more pass over each string. A `Batch` that the application builds from such strings still has `?`.

**Test.** `NativeIngestTest.refusesAnUnpairedSurrogate`.
