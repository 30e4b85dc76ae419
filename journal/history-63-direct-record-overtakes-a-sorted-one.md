# history-63: a record overtakes its ingestor's held ones when a sink leaves a `sort`

An independent test of recorded histories found it. Two ingestors fed a `sort`, and its sink was behind. A change connected the emitter to the ingestors, or also deleted the `sort`.
The sink then received the next record of one ingestor before its held record of that key.

The held record leaves in the partition that owns the key ([K8](K8-window-order-across-ingestors.md)), which is the other ingestor's. The emitter's next segment waits only for the former segment of its own ingestor.

It is open, and no fix was attempted. The new segment would have to wait for the closed segments of all the sort's partitions, a dependency between ingestors that segments do not have.
Releasing each record in its own ingestor's partition instead would leave the sink unsorted.

Expected failure: `StateChangeTest.keepsTheOrderOfEachIngestorWhenASinkLeavesTheirSort`.
