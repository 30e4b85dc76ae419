# Admitted limits that were read again

A review of the manual listed these as possible losses or wrong answers. They were examined in the manual and the code, and none was run.

| Id | Result |
| --- | --- |
| J21 | A `reprocess` that 0.3.0's state machine refused after a concurrent commit is [replayed as accepted](upgrade-to-0.4.0.md) at the upgrade. Its log has the command and not the outcome, so a fix needs 0.3.0's whole check. Not attempted. |
| J22 | 0.3.0 did not store the suffixes of held records or the cuts of a backlog, so the facts are gone. |
| J23 | The fault is in the released Java clients before 0.4.0, which get no answer that they understand. |
| J29 | Refuted. Older change ids are in a Bloom filter, which has no false negatives. |
| J57 | An MQTT 3.1.1 acknowledgement has no reason code, so a sink cannot see a drop. |
| J58 | An MQTT message has no id that outlives its session, as for connectors-37. |
| J59 | A request in flight cannot be recalled, and the lease bounds the start of another. |
| J60 | Compaction, a single replica and an asynchronous standby lose data after the sink's confirmation, inside the other system. |
