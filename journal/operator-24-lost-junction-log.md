# operator-24: a junction without a remaining replica dropped every later record

Found by an independent test of the operator's procedures.

**Symptom.** After `declare-lost`, none of 1,000 new records arrived, and the status showed no error.

**Cause.** Its empty log had no barrier, and so no cursor for any consumer.

**Fix.** `LostBarriers` restores the barriers before the next entry, as for any other shortened log (storage-3).

**Cost.** The junction continues with empty state. It needs feature level 2.

**Test.** `DeclaredLossTest.continuesAJunctionThatNoReplicaHasKept`.
