# held-4: after an edit of `partitions`, windows behind a keyed relay completed without most partitions

An independent test of the stateful steps found it. After 4 partitions became 8, two windows had `partial: false` and 1 of 4 Wh.

**Cause.** The first row of any new partition ended the wait for all old ones. With held-6, suspects-12 and edits-3, this was the fourth fault of `SliceLineage`,
which derived a key's sources from the task's current slice and kept the result in memory.

**Rule.** A source that a change disconnects has successors, or has ended. The planner decides which (`SourceChanges`), the junction's barrier carries that, and the junction stores it with its state.
A key waits for the source until each successor has sent it (`SourceSuccession`). A replay applies the same rule to its layouts.

| Edit behind a keyed relay | The wait for a partition ends with |
| --- | --- |
| A multiple of the count | Any of its children. One meter also spoke for the whole partition before |
| Any other count | All partitions that overlap it, or `idleTimeout` |
| The relay keeps the ingestor's key | Any partition, since the key is in only one |

**Rejected.** Waiting for all children after a doubling: a feeder with one meter in a partition would always wait for `idleTimeout`. Marking the windows partial instead of waiting: the missing reads would be late.

**Failed attempt.** The last row first applied only to a relay directly behind its ingestors. Seed 45 of `replays`, which has junctions between them, then waited for `idleTimeout`.

**Tests.** `WindowSourcesTest.waitsForTheSuccessorsOfEachPartition`. `RekeyRun` repartitions, but its meters advance together, so no partition was a window behind at an edit.

**Cost.** After an edit such as 4 to 6, a key that some overlapping partition never sends is delayed once, by up to `idleTimeout`. Each source change stays in the junction's state, at about 50 bytes.
Barriers of release 0.4.0 carry no such list, so a re-keyed source that one of them disconnected ends by `idleTimeout`.
