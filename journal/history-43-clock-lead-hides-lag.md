# history-43: after a corrected clock step, a sort failed punctual records

An independent test of recorded histories found it. A partition's ingest time stays ahead long after its clock was ([history-12](history-12-frozen-ingest-time.md)), so its lag was invisible
to the windows of another ingestor.

The junction now estimates each partition's lead from entries that seem to come from the future, and subtracts it from that partition's progress (`ClockLeads`).

The rest is open. Outputs are delayed by the lead, because due times are still stored in the partition's time. Correcting those too was rejected, since a junction
whose own clock is behind would then complete windows early. The estimate is in memory, so a successor underestimates it by the lag, and a clock that is behind looks like a lag.
An exact fix needs the lead in each entry's header.

Test: `BarrierAlignmentTest.sortsALaggingInputAfterACorrectedClockStep`, which has the delay as an expected failure.
