# core11-1: a raised expiry revived expired state behind a keyed relay

An independent test of the core raised `within` and `expireAfter` 15 s after the entries had expired. `deduplicate` then dropped valid records, and the counts continued.

**Cause.** The horizon had the time of the input's barrier. A keyed relay's time stands still while nothing asks for it, so that was the time of its last record.

**Fix.** In a stream without a clock, the horizon counts from the change's commit, as an input change of a window does. The server's own clock bounds it, because the leader's can be ahead (`JunctionState.findExpiryNanos`).

**Test.** `RaisedExpiryTest`. Its case behind a `sort` passed before the fix.

**Cost.** If the ingestor's clock is behind both of those, the former expiry applies for that much longer.
