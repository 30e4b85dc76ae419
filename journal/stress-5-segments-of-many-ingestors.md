# stress-5: edits of a filter with 350 ingestors above a stalled sink deposed the leaders

An independent stress test found it. From about the 120th edit, changes failed, and so did the discard that should have ended it. The
cause and the fix are those of [history-9](history-9-edits-above-a-stalled-sink.md).

With that fix, 1,400 edits took at most 1.2 s each and caused no election. They left 490,000 segments, which showed a further fault: the
leader's answer about the emitter had a node version for each segment, and the discard's query halted it. Above 1,024 segments, that
answer now merges consecutive ones with one destination and format. The discard then took 1 s, and a restart from a snapshot about 3 s.

What remains in proportion to the segments: about 1 KiB each on every control server, a cursor each in a log's status, and the commit of a
redirect or reprocess that rewrites them. At 490,000, a heap of 768 MiB is nearly full, and one of three control servers halted while the
discard ran.

`LongBacklogTest.mergesTheSegmentsOfALongBacklogInTheAnswerToAQuery` shows the merge.

An expected failure in `ControlKnownBugsTest` shows the remaining cause on a small graph:
segments without records are retained for each ingestor and change.
