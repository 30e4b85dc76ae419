# stress-5: edits of a filter with 350 ingestors above a stalled sink deposed the leaders

An independent stress test found it. From about the 120th edit, changes failed, and so did the discard that should have ended it. The
cause and the fix are those of [history-9](history-9-edits-above-a-stalled-sink.md).

With that fix, 1,400 edits took at most 1.2 s each and caused no election. They left 490,000 segments, which showed a further fault: the
leader's answer about the emitter had a node version for each segment, and the discard's query halted it. Above 1,024 segments, that
answer now merges consecutive ones with one destination and format. The discard then took 1 s, and a restart from a snapshot about 3 s.

At about 1 KiB a segment, a heap of 768 MiB was then nearly full, and one of three control servers halted during the discard. A second
attempt found three causes.

| Cause | Fix |
| --- | --- |
| Each segment had four tree or hash entries with boxed keys, and each change its own copy of 350 names | Primitive lists, open addressing, and shared lists |
| Every status had one element for each cursor, and a repair polled it | A log merges a flow's unstarted cursors, except across the revisions that the caller names |
| Ratis applies no command while it takes a snapshot, whose encoding took 14 s at the 1,070th change | Commands wait at most 1 s for the encoding, which continues on its own thread |

With the first two fixes, at a load average of 90 on 32 cores, 1,400 edits halted no server and caused no election. The leader's heap was at
470 MiB, and `backlog show` took 0.5 s. The discard was answered after 2.3 s, and delayed other changes by at most 3.1 s. It delayed other
pipelines by 3.7 s, and its segments had not all retired after 2 minutes.

A second run, with all three fixes, delayed other changes by at most 3.5 s and halted no server, but had one election, after a full
collection of 2.2 s at about the time of a snapshot. It ended with a redirect,
which blocked all changes for 140 s. That is [stress-10](stress-10-redirect-of-a-long-backlog.md).

One run with the heap settings of [stress-6](stress-6-wide-changes.md#the-elections) had no unplanned election. Its edits took at most 0.5 s, and the discard 1.6 s.
Other pipelines waited at most 1.2 s, and a data server had a full collection of 0.3 s during the discard.

Memory still grows with ingestors times changes. Retiring empty segments was rejected, because an ingestor with steady traffic has none.
Constant memory needs node versions that the ingestors share, and stored signatures rule that out. `ControlKnownBugsTest` has the expected failure.

**The bound.** All control servers hold the same segments, so a full heap would halt them all, and again after each restart. `BacklogLimit` now refuses
a change that would exceed one segment for each 2 KiB of heap, and names the node and the ways out. With 1 GiB, the 1,400 edits above are within it.
The cost is that changes above a stalled node then wait for its backlog, against P7. No generator reached this, because the simulator does not limit the heap.

Tests: `StalledBacklogTest`, `LongBacklogTest.mergesTheSegmentsOfALongBacklogInTheAnswerToAQuery`, `LongBacklogStatusTest`, and
`RatisConsensusTest.appliesCommandsWhileASnapshotIsEncoded`.
