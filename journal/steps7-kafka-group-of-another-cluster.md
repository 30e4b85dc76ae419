# A restored cluster ignored the final Kafka offsets of another cluster

**Found by** an independent test of the fix of J19.

**Symptom.** A pipeline that moved between two clusters followed `start` instead of the group's final offsets, if either cluster had ever been restored.

**Cause.** Only events in the cluster's ancestry counted.

**Fix.** A source without offsets, whose topic was not in the backup, follows the last event if none is in its ancestry. An event between a cut and its restore is still ignored, because it can be the original's.

**Test.** `KafkaOffsetsTest.takesOverTheGroupOfAnUnrelatedClusterIfOneWasRestored`.
