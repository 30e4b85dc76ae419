# connectors-16: sliding windows overwrote each other in InfluxDB

**Found.** An independent test of the connectors got 22 points for 92 windows.

**Cause.** A window's line has the time of its first record, which overlapping windows share.

**Fix.** `KeyTracing` follows a window's bounds to the emitter, and `_output` gets the start modulo `size`. That is exact, and
needs `size / slide` series per key. An offset in the timestamp would need none, but two windows could get the same one, so it is
used only if the bounds were dropped. Without any time field, the windows that one record closed also shared their counter,
which now includes the id's suffix.

**Cost.** Those series, and three added fields. An existing emitter keeps its lines until its logic or input schema changes at
feature level 2.

**Test.** `InfluxTest.storesEverySlidingWindow`.
