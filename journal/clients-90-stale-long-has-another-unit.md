# clients-90: a running Java producer's Long has another unit after its field becomes a `timestamp`

**Found by** an independent test of the fix of [clients-80](clients-80-long-after-a-double.md), which does not cause it. It is open.

**How it shows.** A new producer stores 1772472600 as nanoseconds, and one from before the change as seconds. In the format `json`, a former `double` also rounds the value.

**Cause.** The Long is encoded under the former schema. The server accepts that as an epoch number, so no refusal makes the producer fetch the layout.

**Fix.** None was attempted. A request would have to name the schema of its encoding, which changes the wire protocol.

**Test.** `NativeIngestTest.readsASmallLongAsNanosAfterAnIntFieldHasBecomeATimestamp` is an expected failure.
