# connectors-53: a hand-over combined an old Kafka offset with a new epoch

**Found.** An independent test of the connectors, by reading the code.

**Cause.** A successor took the maximum of each stored number. If it had itself reached offset 100 in epoch 0, and its predecessor
offset 50 in epoch 1 after a truncation, it continued at 100 in epoch 1. A broker accepts that position, so 50 messages were skipped.

**Fix.** An offset and its epoch are merged as a pair, in the order that the reader uses for a group's offsets (`EpochPosition`).

**Test.** `PositionMergeTest`.

**Cost.** None is known, and none was measured.
