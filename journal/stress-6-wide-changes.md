# stress-6: an edit of a relay with 140,000 flows deposed one leader after another

An independent stress test found it, with 350 ingestors and 400 consumers. Adding 50 consumers often caused an election too. It is
partly fixed.

Preparing, applying and publishing a change take time in proportion to its flows, and ran on the loop that carries Raft's messages and
the heartbeats. The state machine and the leader now have a thread of their own. `ConsensusProxy` connects it to consensus, and drops a
call from a term that has ended meanwhile. That costs two hand-offs between threads for each message and command.

The graph then grew without an election. But the edit filled a heap of 768 MiB, and with 2 GiB it delayed other changes by 14 to 27 s.

| Cause | Fix |
| --- | --- |
| The leader derived all flows three times, twice while other commits waited | A wide plan is rebased on the commits that do not overlap it, and the leader applies the plan that it has |
| No update left until all 140,000 flows were rendered, at the commit, the activation and the retirement | Nodes reach the slices in batches, and lanes that can do so continue from the barrier alone |
| One preparation had 47,000 versions, and checked a sink once for each | Parts of 1,024, one at a time, and one check for each emitter |
| Every server got all barriers, 7 MB | Only a [coordinator](K18-changes-without-a-majority.md) does |
| Indexes took over 1 KiB for each flow | One entry for each item and server, and no index for a flow with two segments |

With 768 MiB, the edit now causes no election and no full collection, and is active after about 18 s. Applying the commit is still one task
that grows with the flows. On a machine with a load average of 40 to 100, it delayed another change by 4.8, 6.2 and 4.5 s in three runs.
An expected failure in `ControlKnownBugsTest` shows that cause: an edit has one item for each pair of an ingestor and a consumer.

Cost: an entry retires 1,024 segments instead of 4,096, so a long backlog retires more slowly.

Tests: `WideChangeTest`, and in `RatisConsensusTest`, `answersConsensusWhileEveryStateMachineIsBusy` and
`dropsAProposalOfAStateMachineThatHasMissedALeaderChange`.

## The elections

The [decision log](decision-log.md) brought the elections back. Each followed a full collection of the leader, of 0.6 to 0.9 s. A class histogram at one of them had 582 MB live in 768 MiB.

| Step, each on top of the earlier ones | Live at the full collection | Elections, one run each |
| --- | --- | --- |
| None. The young generation is fixed at 35 to 40%, as on data servers, and its survivors find no room | 363 MB, while planning | 1 |
| The young generation may shrink to 5%, and a pause may take 50 ms | 548 MB, at the commit | 1 |
| The leader no longer decodes its own decisions, equal id suffixes are shared, and a committed change drops its plan | 514 MB | 1 |
| The young generation has at most 12% | None in one run; 488 and 459 MB in one with a profiler | 0, 0 |
| The planner shares equal suffixes, and `local start` gives control servers the 1 GiB that `server` gives them | None in three runs | 0, 0, 0 |

I expected the third step to suffice. But G1 kept enlarging the young generation into the free space that the commit then needed.

Three alternating runs, at a load average of 30 to 60 on 32 cores:

| | Before | After |
| --- | --- | --- |
| Elections | 2, 3, 2 | 0, 0, 0 |
| Longest time without a successful unrelated change, s | 9.6, 6.8, 12.0 | 2.2, 2.0, 3.5 |

The rest is the commit on the leader's loop: deciding it, encoding 140,000 id periods, and applying it. The cost of the smaller young generation to ordinary changes was not measured.

## After an election

A profiled run at a load average of 80 had a full collection and an election, and then no change for 25 s. A third of the new leader's time went into its first command, which copies the state.
It inserted the node versions into an open-addressing table in the order of their hashes, and that takes quadratic time. It now copies the table's array.
For 570,000 versions that took 32 s of thread CPU time. `StoredSnapshotTest.copiesManyNodeVersionsInLinearTime` shows it. The simulator has no processor cost, so no generator reached it.

The commit itself is still one task, and stays open. An attempt to find one cause in its profile failed. Of 6.1 s of thread CPU time on that machine, cutting the flows twice takes 54%,
the predecessors 21%, the barriers 13% and the encoding 9%, all linear in the flows. Replacing the generated `equals` of `FlowRecord.Version` did not remove the delay.
