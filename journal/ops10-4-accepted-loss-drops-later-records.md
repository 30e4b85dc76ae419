# ops10-4: the way out after a loss on the only server lost later records

**Found by** an independent test of the fix of J4.

**Symptom.** After the documented deletion of `sync-marks`, 492 of 800 newly acknowledged records arrived.

**Cause.** No command can be committed while the only control server is stopped, so the manual had the operator delete the evidence. That declared no loss, the log reused its positions, and a relay on another shard took new entries for duplicates.

**Fix.** `admin declare-lost` accepts that server while it runs, and gives its waiting logs a recovery. The deletion is no longer a procedure.

**Test.** `DeclaredLossOnOnlyServerTest`.
