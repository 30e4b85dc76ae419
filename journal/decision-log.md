# The control log holds decisions, not commands

Every control server ran the editors when it applied a command. So a fix to `PredecessorFinder` or `RedirectOrder` changed what an old log
replays to, and needed a feature level or a flag in the command: 25 of the 58 level comparisons were in `control.state`, and `CommitChange` had
four such flags. storage-6 was one that had been forgotten.

| Option | Verdict |
| --- | --- |
| Each editor returns a typed decision, as Kafka's controller does | Rewrites every editor, while two other changes were rewriting them |
| Run the editors on the committed state, record, and undo | No pipelining: the next command needs the result of the uncommitted one |
| The leader's managers read the uncommitted state | Slices would publish generations that may never commit |
| Run the editors on a second copy, and record the writes of the tables | Chosen. The editors are unchanged, and each mutator has one more line |

A decision names the previous one. If a proposal is lost, the later ones have no effect, and the leader copies the committed state again.
The callers already handled "no effect", because they read the state after an unknown outcome. A write that records nothing is missing from the
leader's own committed state, so the first test that needs it fails.

Costs: the leader has a second set of indexes (the records are shared), and copies them at its first command.

Not everything is listed. A change can have 500,000 flows in scope, so `CutFlows` stands for the segments and node versions that follow from the
graph. Snapshots already derived the graph's flows from its nodes.

I guessed that this would keep wide changes small. The script of stress-6 (140,000 flows in scope) showed otherwise. Each row is one run on a shared machine:

| Build | Load average | Longest wait of an unrelated change | Elections |
| --- | --- | --- | --- |
| 0.3.0 | 14 | 2.2 s | 0 |
| Decisions | 17 | 12.7 s | 1 |
| Without the unchanged versions of spliced segments; the entry had 21.6 MB and no such segment | 20 | 12.9 s | 1 |
| Also without the barriers' signatures, which the flow table has | 52 | 5.7 s | 0 |

The script's limit is 5 s, and 0.3.0 took 4.5 to 6.2 s at a load of 40 to 100. So the last row shows neither a regression nor its absence. The leader
cuts the flows twice, so some cost must remain.
