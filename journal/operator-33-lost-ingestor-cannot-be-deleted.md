# operator-33: an ingestor whose servers were all declared lost could not be deleted

Found by an independent test of the operator's procedures.

**Symptom.** The change got 503, and the servers could not be decommissioned.

**Cause.** A log moved only with the help of a replica.

**Fix.** A log whose replicas are all declared lost moves to the servers that were copying it, or starts empty on others.

**Cost.** After the last declaration, a server that returns deletes its copy. It needs feature level 2.

**Test.** `DeclaredLossTest.replacesAnIngestorThatNoReplicaHasKept`.
