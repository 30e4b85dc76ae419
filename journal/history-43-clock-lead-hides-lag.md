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

The delay is open. Outputs wait for the difference, because due times are still stored in the partition's time. Correcting those too was rejected: after a forward step, the
entries before it would be lowered as well, and complete their windows early.

Tests: `BarrierAlignmentTest.sortsALaggingInputAfterACorrectedClockStep`, which has the delay as an expected failure, and the three tests after it.
