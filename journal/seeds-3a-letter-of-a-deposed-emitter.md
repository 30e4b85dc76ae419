# seeds-3a: a deposed emitter stored a rejection's dead letter again

**Found by** fresh seeds of the simulator: 9100002 and 9100062 of `shards`.

**Cause.** The dead-letter log forgets a letter's [fingerprint](J28-repeated-dead-letters.md) once the cursor has committed its position. A paused emitter sent its letter after that.

**Fix.** The log keeps the committed position with the fingerprints, also in its snapshots, and drops letters below it: the cursor passes a position only after its letters are stored.

**Test.** `RepeatedLetterTest.storesOneLetterIfAPausedEmitterSendsItAfterItsSuccessorHasMovedOn`. Both seeds pass.
