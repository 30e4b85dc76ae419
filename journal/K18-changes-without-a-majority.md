# K18: flows waited for a control majority that was lost just after a commit

It was a documented exception to P7, with four cases. Three are fixed, the third up to a limit on memory.

**A new or moved emitter.** The barrier could reach the partition although the emitter's server never got its slice. The leader now
withholds the barriers until those servers have answered, or for 1 s if it still has a majority. That adds one round trip to such a change.

**A very wide change.** Each server had only its own barriers, so only the leader could activate it. One server now gets all barriers before the
others get any. After 1 s it passes on the missing ones and collects the answers. `ScaleTest` now expects that one whole copy.

**A backlog beyond the slice's window.** A lane stopped after 16 to 1,024 segments. Sending all segments with each change is what caused
[history-9](history-9-edits-above-a-stalled-sink.md). But every segment passes through the slice once, as the newest one. So the server now retains those that leave it
unfinished (`OmittedSegments`), and gives them to the data plane after 1 s without a leader. The next update takes them back. A new generation of the
task drops them, because a repair may have replaced them. This costs up to a 32nd of a data server's heap, and changes no message.
No generator reached it: the random runs have too few changes above one stalled flow.

**A backlog whose node has moved, restarted or been repaired.** The task's server had retained nothing. After each new generation, `SegmentPrefetcher` now adds the omitted segments to the flow's item,
at most 256 of 16 flows in each tick of 50 ms, and removes them once they were sent. The server retains them like any segment that leaves its slice. A lane already ignores listed segments
beyond a gap, as it does those of another partition's window. No message changes. The cost is two more updates of a flow for each batch.

Tests: `MajorityLossTest`, `BacklogWithoutMajorityTest`, and `ClusterKnownBugsTest.deliversManyLongBacklogsWithoutAControlMajority`.

**What remains.**

- A change that edits an ingestor with a source is not withheld, because the source stops between its new definition and the barrier.
- A flow that a repair holds cannot resume safely; [history-24](history-24-hold-outlives-control-majority.md) has the argument.
  `ClusterKnownBugsTest` has the expected failure. A fix needs the input log to decide between the repair and the task's timeout, and was not built.
  A deadline after which the leader proposes no repair does not suffice: a repair that was committed in time may not have reached the task, which cannot tell that from none.
  A hold that the task may end until the leader announces the proposal would pass that test, but the flow would still wait if the majority is lost after the announcement.
- A long backlog still stops at a segment that the server has not retained: one that the leader had not yet sent again after a new generation (the next leader does not continue that), one beyond the limit on memory,
  one with predecessors, or one with a junction that no segment of the slice has.
