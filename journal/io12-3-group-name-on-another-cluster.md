# io12-3: a deleted ingestor advanced a former group whose name it had reused on another cluster

**Found by** an independent test of the fix of io11-5. Another ingestor of that group skipped 9,800 of 12,200 messages.

**Cause.** The settings of a group that the ingestor had left stayed among its positions, and a removal selected them by the group's name.

**Fix.** A source deletes the stored settings of other groups before it reads a message. So no stored settings meet offsets that another group has advanced. The removal of the former group uses its snapshot of the positions.

**Test.** `KafkaOffsetsTest.commitsNothingToAFormerGroupWhoseNameIsReusedOnAnotherCluster`.

**Cost.** A source that returns to a group before that group's removal has finished no longer marks the offsets as final at the brokers that it had left earlier.
