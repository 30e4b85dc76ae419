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

## The regression is real, and only reduced

An independent test measured 5.1 to 13.3 s with elections on an idle machine, against 2.4 to 2.9 s and none for 0.3.0. A flight recording of the control
servers shows the cause: `SpeculativeState.decideCommand` blocks the leader's event loop for about 2 s, including a full collection of 0.4 s
(500 MB live in a heap of 768 MB). A follower already leads before the entry is proposed, so the edit is lost, and its retry deposes the next leader.
Encoding the entry takes under 0.25 s and follows that election, so compressing it was not tried.

Changes, none of which alters a decision:

- `cutFlows` computed a `SpliceFlow` for each flow and then discarded it. It now records nothing.
- The groups of a destination share their domain string, `SetIndex` does fewer lookups, and `PredecessorFinder` creates fewer streams over empty lists.
- A rebased plan reuses its `EndedIdPeriods`. Computing them again took about 0.45 s on the commit worker; the gain was not measured separately.

One run each, on three control servers:

| Build | Load average | `decideCommand`, thread CPU time | Allocated | Elections | Longest outage | Edit committed within the 20 s run |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 133 | 2,125 ms | 538 MB | 1 | 9.0 s | No |
| After | 118 | 1,295 ms | 282 MB | 1 | 12.6 s | Yes |
| After | 145 | Not measured | Not measured | 1 | 10.1 s | Yes |

The script still fails at this load, and 1 and 2 unrelated changes got a 503 in the runs after. The outages are not comparable, because only those
runs include the commit. An idle machine was not measured. A full fix must move `decideCommand`, and the followers'
`PlannedEdit.findOrCompute`, off the event loop.

## The election follows a full collection, not the blocked loop

That last guess was wrong for the election: Raft's messages run on the supervisor. In one run with GC logs, at a load average of 130, the leader had one full collection
(759 MB to 478 MB of 768 MB, 938 ms), and both followers ended their sessions with it during that pause. The idle graph holds about 270 MB there, 1.9 KB for each flow.
So the fix must reduce the leader's heap. Candidates from a histogram, none of them tried: the speculative and the committed state each have their own segments
(15 MB before the edit), the slices keep each rendered flow (18 MB), and the creation of a flow stores an empty id period (7 MB).
