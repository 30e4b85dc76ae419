# operator-25: a forced barrier reopened a lost partition

Found by an independent test of the operator's procedures.

**Symptom.** The partition acknowledged 1,000 records that its existing emitter never got.

**Cause.** Any forced barrier made an empty partition count as new, and opened cursors only for its own scope.

**Fix.** The partition counts as lost if its recovery has an earlier barrier. Its error now also outlasts later changes.

**Cost.** It needs feature level 2.

**Test.** `DeclaredLossTest.reportsALostPartitionAfterAForcedActivation`.
