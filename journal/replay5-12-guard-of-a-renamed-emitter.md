# replay5-12: a guard kept a change whose records were all rejected

In an independent test of the fixes of replays, a change renamed an emitter, and its sink rejected 650 of 650 records. The guard ended as `failed`. Release 0.4.0 reverted.

Cause: The baseline comes from the emitter's own tasks, and a renamed one has no earlier records.

Fix: Without a baseline, the guard reverts if the sink of a renamed emitter rejects every record, since a revert cannot raise that share. A smaller share still ends as `failed`: that needs the deleted emitter's counters, which end with its tasks.

Test: `GuardTest.revertsIfTheSinkOfARenamedEmitterRejectsEverything`.

Cost: The guard also reverts if the sink rejected everything before the change.

Generator: The tests of renames had no rejecting sink.
