# Re-keying with a shuffle

Totals by feeder needed an emitter that posts to an ingestor of the same cluster, which counted 504,872 Wh for 500,000 after a kill. A relay with `key`
now moves each record once into the log of its new key.

## Transport

| Option | Result |
| --- | --- |
| Every partition reads all inputs and keeps its keys | Rejected. An earlier version did, and cost five times as much at 64 partitions as at 1. |
| Each server reads all inputs once for its partitions | Rejected without a measurement. Network and decoding still grow with the number of servers. |
| A log sorted by partition, from which each partition fetches its range | Rejected without a measurement. Each record is written and replicated twice. |
| Push one frame for each step and server | Chosen. Instance i reads the input partitions with index i modulo the count. |

A partition stores each input's position with its rows, and drops rows at or before it. A frame names the position that must precede it, so a
lost frame leaves no hole. The input's cursor advances when all receivers have committed. No receipt table grows.

Every batch costs each partition one log entry. A receiver therefore collects frames for 0.25 ms times the partition count, at most 25 ms, which keeps
the entries per second constant. A pending barrier ends that wait.

## Barriers

Any instance can send to any partition. A partition appends a barrier once all instances have reached it with nothing uncommitted, and lanes continue once all
partitions have committed it. This costs two rounds of status messages between servers, not between partitions. One lagging input stops all inputs in scope.

## Time

The stream's time is the lowest ingest time up to which any input is committed. It is requested, once a second while rows flow or when a window waits.
The earlier version waited a fixed 5 s instead, and marked a window complete with 24 of 40 readings. Each row keeps its ingest time and its source partition, and
a window tracks event time for each of those partitions.

| Wrong guess | Correction |
| --- | --- |
| The lowest raw ingest time is safe | An input whose clock is ahead seemed to be read further than it was. Statuses now carry a clock reading. |
| The mark of a discard passes like any entry | Readers took a node's own stream for an ingestor's log, which has no such mark. An independent test found windows with 3 of 5 readings marked complete. |
| Ingest time orders the parts of one upload | They are stored milliseconds apart. For a new key, the first part closed 94 to 188 of 192 windows before the others arrived, which then left as late rows. A new or idle key now collects its partitions for 3 s. This only adds to the wait for progress. Giving all parts one ingest time would be exact for HTTP, but not for native clients, whose parts are separate requests. |
