# s3-unit: an edit of `timestampUnit` changed the backlog's outputs

**Found by** a review of the manual against P3 and P4.

**Symptom.** After an edit to `us`, earlier records were written in microseconds, so two copies of one `_id` could differ.

**Cause.** The unit was a setting of the sink, and those apply at once.

**Fix.** It is part of a Parquet emitter's logic, and each delivery carries it. A logic of 0.4.0 has none, so from its first edit on the sink stores that unit as `formerTimestampUnit`.

**Tests.** `S3SinkTest.keepsTheTimestampUnitOfABacklog` and `ConnectorScopeTest.retainsTheTimestampUnitOfAStoredLogicThatLacksIt`.

**Cost.** The edit gates the emitter.
