# state-9: `deduplicate` dropped records of a lagging input that were no duplicates

An independent test of the junction steps found it, with two ingestors and with the backlog of four partitions. A key had one time,
its latest pass, and any time in the future counted as a duplicate.

Passing every record that is far enough behind would let true duplicates through, and one time for each partition would miss
those between partitions. So `PassHistory` keeps each earlier pass until every input is beyond it. A record is dropped exactly if an
equal one has passed less than `within` before or after it.

No node version selects this, because a stateful junction's outputs and failures are committed together and never recomputed. Release 0.2.0 ignores
the added value and drops the second table. A lagging duplicate of a pass that 0.2.0 has forgotten is delivered.

Cost: one more entry for each repeated pass of a key, until the slowest input is `within` beyond it.

Test: `LaggingPartitionTest.dropsExactlyTheRecordsThatAreWithinTheDurationOfOneThatPassed`.
