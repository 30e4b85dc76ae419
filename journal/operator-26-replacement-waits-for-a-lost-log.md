# operator-26: the replacement of a lost ingestor never delivered

Found by an independent test of the operator's procedures.

**Symptom.** The new emitter waited for the removed one, which never finished.

**Cause.** The empty partition had no cursor for the junction, so the closing barrier never reached the junction's log.

**Fix.** A lost partition restores the earlier barriers before it appends a new one, and stays closed.

**Cost.** It needs feature level 2.

**Test.** `DeclaredLossTest.replacesAnIngestorThatNoReplicaHasKept`.
