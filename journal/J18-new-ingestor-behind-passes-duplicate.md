# J18: `deduplicate` passed a duplicate from a new ingestor whose clock was behind

A review of the fix of state-15 found it. With `within: 20s` and a clock 60 s behind, a copy passed 2 s after its original.

**Cause.** The step keeps the passes that its slowest input can need. The new ingestor's first ingest times preceded those, so the passes to compare with were evicted.

**Fix.** The connecting barrier follows its change's commit. If its ingest time is earlier than both that commit and what the junction has read, the junction stores the difference (`ClockLag`).
Until the partition's time has caught up with the evicted period, its records are also compared at their corrected time.

**Test.** `StepKnownBugsTest.dropsTheDuplicateOfANewIngestorWhoseClockIsBehind`, which also checks that a record passes after `within`. No generator connects an ingestor to a `deduplicate` after a clock step.

**Rejected.** A correction from the junction's own progress alone would drop valid records when its slice arrives late. Starting a partition's time at the commit would spread a wrong clock of the leader.

**Cost.** One small entry for each such partition. The correction needs an input without a keyed relay, `window` or `sort`.
