# J18: `deduplicate` passed a duplicate from a new ingestor whose clock was behind

A review of the fix of state-15 found it. With `within: 20s` and a clock 60 s behind, a copy passed 2 s after its original.

**Cause.** The step keeps the passes that its slowest input can need. The new ingestor's first ingest times preceded those, so the passes to compare with were evicted.

**Fix.** The connecting barrier follows its change's commit. If its ingest time is earlier than both that commit and what the junction has read, the junction stores the difference (`ClockLag`).
Until the partition's time has caught up with the evicted period, its records are also compared at their corrected time.

**Test.** `StepKnownBugsTest.dropsTheDuplicateOfANewIngestorWhoseClockIsBehind`, which also checks that a record passes after `within`. No generator connects an ingestor to a `deduplicate` after a clock step.

**Rejected.** A correction from the junction's own progress alone would drop valid records when its slice arrives late. Starting a partition's time at the commit would spread a wrong clock of the leader.

**Cost.** One small entry for each such partition. The correction needs an input without a keyed relay, `window` or `sort`.

**Open.** `dropsTheDuplicateOfANewIngestorWhoseClockIsBehindAtAKeyedRelay` is an expected failure. The junction does not see the new partition's barrier there. Two estimates of the lag were examined, and rejected without a build.
The relay's time stands still until the slow clock has reached it, so the difference from that time is too small for any record that comes later. The difference from the key's latest pass would drop a valid record that follows more than `within` after it.
The relay's lane has the barrier, and would have to store the lag and pass it on with each row.
