# An intermittent wait for a pinned node

**Problem.** Under load, the fifth case of `DrainFailoverTest` once waited 120 s for an ingestor to return to its pinned server.

**Wrong guess: the hold time.** It had doubled only to 16 s after four faults. The wait never ends for another reason. The test first held a change in the
state `committed`, and only then waited for its pins. An ingestor does not return while its change is pending, and with two of four servers paused its log may have no quorum.

| Pauses of the pinned server before the hold | Former test | Present test |
| --- | --- | --- |
| One, so a hold time of 2 s | Passes, because the ingestor returns before the commit | Passes |
| Four, so 16 s | The same timeout | Passes with a second hold |

What displaced the ingestor in that run is unknown, because its logs were deleted. Ten more runs on two to six cores did not repeat it. In one of them a server was declared
slow just after its start, which would suffice.

**Decision.** The test waits for its pins first, and holds another change if a node has moved meanwhile. A stop after a hand-over no longer doubles the hold time, so the sixth clean
restart returns a pinned node after 2 s instead of 64.

## The heap of `StalledSinkTest`

Its three servers' heaps once grew by 20.3 MB, against a limit of 16.8 MB, and the test now pins its nodes. In heap dumps, a stalled emitter holds 16.6 MB in its sink window and 2 MB of
entries. Without a move, 128 MiB of further backlog added at most 0.3 MB in 14 samples.

**Wrong guess: any move fails the test.** A forced move at the start of the measured period added 4.3 MB, because the former server frees those buffers. But the servers are sampled one after
another, so a move between two samples counts the buffers twice or not at all. That matches the failure's size, and was not reproduced.

**The cause (J73).** It failed again under load with pinned nodes, by 12.5 MB on the emitter's server. An emitter stops filling its window once its sink counts as stalled, so the window holds between
0.25 and 16 MiB, and a restarted task fills it again from the backlog. A move showed 27 MB of growth in that way, and one run had 11 MiB in the window. The test now reads the window's size from `inputRecords`,
bounds it by itself, and allows the rest of the heaps half of the former growth. It also runs with a remote and with a moved emitter.

At a load of over 200, the leader still moved primaries off slow servers, and the heaps grew by up to 41 MB outside the window. Sampling again did not help, so the former server seems to keep some buffers; that was not traced. The test now measures another
128 MiB after a logged slowness, at most four times in all. A backlog in the heap would fail each period.
