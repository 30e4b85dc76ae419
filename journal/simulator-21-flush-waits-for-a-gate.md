# simulator-21: a junction that repeated a segment waited for ever

Found by the random simulator (seed 20778 of commit 671b356d). One change replaced the ingestor of a window junction, the next connected it again, and the junction failed over. No later change retired.

**Cause.** The junction's log had both barriers, but the cursor of the first segment had not finished, so the new primary read that segment again. Its lane asked for capacity
with the state of the log, which described the later connection. That waits for the other ingestors, whose gates waited for the first segment's cursor.

**Fix.** A lane whose segment is closed in its log appends nothing, so it ignores the output's capacity and alignment. That also covers a log that later segments have filled to `maxBacklog`.

**Cost.** None.

**Test.** `RepeatedSegmentTest`.
