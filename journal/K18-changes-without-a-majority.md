# K18: flows waited for a control majority that was lost just after a commit

It was a documented exception to P7, with four cases. Two are fixed.

**A new or moved emitter.** The barrier could reach the partition although the emitter's server never got its slice. The leader now
withholds the barriers until those servers have answered, or for 1 s if it still has a majority. That adds one round trip to such a change.

**A very wide change.** Each server had only its own barriers, so only the leader could activate it. One server now gets all barriers before the
others get any. After 1 s it passes on the missing ones and collects the answers. `ScaleTest` now expects that one whole copy.

Tests: `MajorityLossTest`.

**What remains.**

- A change that edits an ingestor with a source is not withheld, because the source stops between its new definition and the barrier.
- A flow that a repair holds cannot resume safely; [history-24](history-24-hold-outlives-control-majority.md) has the argument.
- A backlog beyond the slice's window. Sending all segments is what caused [history-9](history-9-edits-above-a-stalled-sink.md): 1,400 changes of
  350 ingestors are a million node versions for one data server. `ClusterKnownBugsTest` has the expected failure.
