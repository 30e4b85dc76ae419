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

Tests: `PredecessorFinderTest`, for the copies. The cache has no test of its own. `ControlKnownBugsTest` has the expected failure.
