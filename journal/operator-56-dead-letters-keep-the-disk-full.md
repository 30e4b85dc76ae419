# operator-56: one failing record kept a full disk full

Found by an independent test of the operator's tools.

**Symptom.** With 1 MB of stored dead letters, a junction waited at that record, and another pipeline got 429 until the
letters were purged.

**Cause.** On a full disk, the reserve was the whole quota of dead letters, and the stored ones had already used it.

**Fix.** The reserve counts from the size of the letters when the disk was found full.

**Cost.** Each time that happens, the letters can grow by one log's reserve.

**Test.** `DegradedDiskTest.storesADeadLetterOnAFullDiskDespiteEarlierOnes`.
