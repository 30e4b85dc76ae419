# J11: a replay was exact although an output of only the bad change stayed at the sink

A review of the manual found it. A bad filter that passed too much left its outputs at the sink, and the replay ended with `exact: true`.

Cause: A replay evaluated only the current steps, so it did not know those outputs.

Fix: `SurplusOutputs` also evaluates each record of the range under its own revision, and `SurplusHeldOutputs` does so for a path with a `window`, `sort` or `resample`. It repeats the live graph up to the emitter, and matches the two evaluations by id, by the sink's key, or with `correctFor` by interval. The replay counts them, names up to five, and ends with `exact: false`.
It is not refused, because its corrections are right. The count is no gap, so it does not refuse a later replay either.

Tests: `ReplayOutputsTest.isInexactIfOnlyTheBadChangeGaveARecordAnOutput` and `isInexactIfOnlyTheBadChangeOpenedAWindow`, `countsTheSurplusOfAFilterBehindHeldRows` and `countsTheSurplusOfAFilterBehindAResample`. `ReplayRun` requires a count of 0 where a bad change can add no output.

Cost: A second evaluation of a range that had other steps, and with state a second temporary state. A window or resample then has three. If they exceed the replay's memory, it ends with `exact: false`. It is not timed. An output that a discard or reprocess kept from the sink counts too.

Still open: The output stays. HTTP, MQTT, native, S3 and line protocol have no operation that removes a record, and a Kafka tombstone removes the key's right record too. PostgreSQL has `DELETE`, but the sink's user needs no such privilege,
and under `upsertKey` the row may have replaced a right one from before the range. That is not built. `PostgresReplayTest.retractsARowThatOnlyTheBadChangeWrote` is the expected failure.
The count omits other emitters and expired revisions. It takes the moment at which a window left from the earliest report of the junction's instances, so a window of another instance that left just before an edit of its later steps counts under the later ones.

Generator: The bad changes of `ReplayGraph` only drop or alter records.
