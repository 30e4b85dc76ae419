# stress-10: a redirect of a very long backlog blocks all changes

A rerun of the [stress test of stress-5](stress-5-segments-of-many-ingestors.md) found it. A redirect of 490,000 segments, from 1,400 changes of 350
ingestors, blocked all changes for 140 s. It is shortened, and still open.

**Cause.** One command derives a node version for each segment, and indexes the segment again. For each, it also parsed the emitter's logic four times and
compiled several regular expressions. With two emitters at the new sink, it copied the flow's segment list for each segment.

**Attempt.** Id scopes are now cached, and the list is copied once. With one emitter, at a load average of about 100 on 32 cores, other changes
waited 26 s instead of 41 s, in one run each. The command allocates 5.9 GB instead of 9.7 GB, and the snapshot after it is the same, byte for byte.
The rest of the time is spread over the indexes, the id claims and the history of the sink, none of which has half of it.

| Rejected | Why |
| --- | --- |
| One command for each group of ingestors | A repair that is refused or interrupted halfway would be partly done, and a change with `redirectBacklog` cannot be divided. |
| A stored repair that later commands continue | Other emitters of the new sink would have to be held until it ends, across elections, and every order check would have to read it. |

**Second attempt.** The [decision log](decision-log.md) had made it worse: the entry listed every node version. A profile also found work that grew with flows times changes.

| Cause | Fix |
| --- | --- |
| The entry had three updates for each segment | One `RedirectSegments` for each flow, from which the followers derive the versions. The leader applies the records that it already has |
| The order check parsed each change's definitions again for each flow | Once for each change |
| Each segment parsed the sink twice, had its own copy of the logic, and stored a use of its former sink | Once for each flow |

One run each, with 350 ingestors and 400 changes, on the control state alone, without the optimizing compiler, at a load average of 80 to 100 on 32 cores.
The snapshot afterwards has the same hash.

| | Before | After |
| --- | --- | --- |
| Entry | 116 MB | 1.2 MB |
| Order check, thread CPU time | 8.9 s | 0.3 s |
| Encoding | 2.2 s | 0.2 s |
| Deciding | 11.1 s | 10.0 s |
| Allocated in these three | 8.5 GB | 1.4 GB |

So it stays open. Deciding and applying still index each segment again on the leader's loop, and only [a limit on segments](stress-5-segments-of-many-ingestors.md) bounds that.

**A third profile** of 350 ingestors and 400 changes, at a load average of about 180, found no step whose removal would end the wait, so nothing was changed.
`FlowTable.put` had 56% of the samples, in deciding, applying and copying the state. Lookups of node versions, its largest part, had 21% of all. Deriving the versions had 7%, the suffixes 8% and the predecessors 7%.
All are linear in the segments. A fix must store a redirect once for each flow, and every reader of a segment's destination and signature must then apply it.

Tests: `StalledBacklogTest`, for the entry and the followers. `PredecessorFinderTest`, for the copies. The cache has no test of its own. `ControlKnownBugsTest` has the expected failure.
