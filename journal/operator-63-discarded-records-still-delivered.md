# operator-63: the records discarded at a paused junction arrived in two more cases

An independent test of the fix of console-4 found both.

After an edit that gave the junction state, the clients and the server looked only at the newest node, and dropped nothing. They now
look at every segment of that name; `canDropRecords` tells the clients.

A junction's reprocess marked all segments of a consumer as reprocessed, which exempts them from the discard, also those that it
left at a former sink. The mark has to stay, because it makes the consumer write the dead letters that the junction skips. The
reprocess now also stores the ranges that it left unchanged, and the discard includes them. Commands without `keepsInputNames`
store none.

Cost: one more field in a node's record.

Tests: `ConfirmedCommandTest.dropsTheRecordsOfAPausedJunctionThatAnEditHasGivenState`,
`JunctionRepairTest.dropsTheSegmentsThatAReprocessLeftUnchanged`.
