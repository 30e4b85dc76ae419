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
