# simulator-22: merges of full logs advanced only at idle timeouts

Found by the random simulator (seed 13255 of commit 671b356d). Five changes did not retire within 90 s. It was no deadlock: they retired after 96 s.

**Cause.** A lane that merges several logs borrowed feed budget for a large entry of one, and kept it while it waited for another. The task's other partitions could then not borrow,
and the awaited log was full of their entries. Only the idle check ended a loan, after 2 to 4 s. A loan also lasted until the small entries behind the large one had been read.

**Fix.** A lane borrows once every input log has its entry, and a loan ends when the large entry has been read. With both applied from the last change on, that seed's changes retired after 6.5 s.
A lane that has read only a part of a large entry still keeps its loan until the idle check.

**Cost.** In a diamond, the transfer of an entry above 1 MiB no longer overlaps with the work of the other branch.

**Tests.** `StalledMergeTest`. The reader of `LargeBacklogsTest` now asks for its loan as a lane does.
