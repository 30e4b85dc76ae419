# history-43: after a corrected clock step, a sort failed punctual records

An independent test of recorded histories found it. A partition's ingest time stays ahead long after its clock was ([history-12](history-12-frozen-ingest-time.md)), so its lag was invisible
to the windows of another ingestor.

The junction now estimates each partition's lead from entries that seem to come from the future, and subtracts it from that partition's progress (`ClockLeads`).

That estimate is in memory, so a successor lacked it, and a clock that is behind looked like a lag. Lagging records then still became late or dead letters.
From feature level 2, the junction also asks each partition's primary for its ingest time (`PartitionClocks`), which does not depend on any lag. It subtracts each partition's lead over the
slowest clock, and remembers forward steps, because windows can be due in the time before a step (`ClockOffset`). A barrier's wait compares the two clocks in the same way.

Cost: one message a second for each partition of an active `window` or `sort` with several ingestors. A new primary completes no window until every connected partition has responded.
The slice of a stateful junction's server has the locations of its partitions. A difference below 100 ms plus a round trip is not corrected. Nor is that of a clock that was behind and
was corrected before the junction's current primary first read it.

## The delay

Outputs waited for the difference between the clocks, because a due time had its partition's clock, and the progress had the slowest. Subtracting the estimated lead was rejected: after a forward step, the
entries before it would be lowered as well, and complete their windows early.

**Fix.** No clock is needed. A [cut](history-43-causal-cuts.md) with a higher floor than all earlier ones is requested after the current entry exists, so a window is due at that floor. The same cut confirms the entry's time
by its own partition's clock, which ends the idle timeouts of that partition's keys (`SkewTracker`). The estimate only turns this on, from a difference of 1 s.

**Open.** Behind a keyed relay the delay remains. The relay takes the cuts, and the junction cannot tell which of the relay's later times come from a cut that was requested before a row existed.
Two designs were worked out and not built. The relay would have to store its next floor with each row, which is a new column of every provenance. Or a heartbeat request could raise the slow partitions to the fast time,
but then a clock that is years ahead would expire the state of every connected pipeline. `maxHoldTime` and the rows that a window upstream holds also compare times of different clocks.

Tests: `BarrierAlignmentTest.sortsALaggingInputAfterACorrectedClockStep` and the three tests after it, and `ClockStepTest`, whose `completesAWindowBehindAKeyedRelayWhileAClockIsWrong` is an expected failure.
