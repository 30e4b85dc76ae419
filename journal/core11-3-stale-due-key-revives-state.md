# core11-3: a raised expiry revived expired state behind a sort that held nothing

An independent test of the core raised `within` 33 s after a `sort` had released its last record. `deduplicate` dropped valid records. It was a regression of [flows10-1](flows10-1-barrier-after-pause-makes-rows-late.md).

**Cause.** A key stayed deferred after its release, and the stream's barrier had that old due time. The horizon downstream had the barrier's time.

**Fix.** That of [core11-1](core11-1-raised-expiry-revives-state.md): the horizon counts from the commit.

**Test.** The case of `RaisedExpiryTest` with a `maxHoldTime`.
