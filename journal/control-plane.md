# Control plane structure

**Problem.** The leader's load must follow changes and failures, not graph size, and a new leader must finish whatever
the old one began.

**Choices.** None of the alternatives below was built; they were rejected by reasoning.

- *A commit carries the planner's delta, not its flows.* Followers derive flows, segments and barriers from it without
  compiling. Carrying those would repeat every node version in scope in the entry.
- *Commits are serial; plans and preparations are not.* A delta is valid only for the graph it was planned on, so a
  prepared change is planned again if the revision has moved, and commits only if the result is identical. That second
  plan has its own worker, so a large new change cannot delay a prepared one.
- *Activation lives in the leader's memory first.* Waiting for a second entry would add a consensus round to every
  change. The next commit carries the activations, so no two pending changes ever share an ingestor.
- *Placement is one reconciliation rule per assignment,* applied with a version check. Failover, pins, draining, rebuilds
  and growth are cases of it, so no multi-step operation has state to recover after an election.
- *Slices are reference counts over keys,* rendered when sent. A slow server accumulates keys, not messages.
- *Old revisions are the sum of the stored diffs.* Reading one is linear in the history and runs on a worker; a commit
  only appends to a list. The history stays in memory and in every snapshot, so those do grow with the revision count.

Commits have since been pipelined and the history bounded; see [control-plane-scale.md](control-plane-scale.md).

**Measured** in the simulator, with a fake data plane, on a shared machine, with 1,000 data servers and 3,500 pipelines
of three nodes, in three consecutive runs of 400 filter edits:

| Quantity | Result |
| --- | --- |
| Submission to active, median, simulated time | 5.6 to 5.7 ms |
| Wall time per change, after subtracting the idle simulation | 12, 6 and 9 ms |
| A change submitted as the leader and 10 data servers are killed, simulated time, one run | 440 ms |

The wall time covers all three control servers, the agents, the fake data plane and a snapshot about every 50 entries,
but no real network or consensus. At 20 changes a second it is a quarter of a core. The leader was not measured alone.

**Bugs found.**

- Review: a task followed its anchor recursively on failover. A removed node keeps its old anchor, so rewiring could
  close a cycle and overflow the leader's stack. Removed anchors are no longer followed.
- Review: the dead-letter logs waited 3 s for three servers, counted from the election. With slow-starting data servers
  they would all begin on the first one. The delay now starts when the first data server is available.

**On real processes** (3 control and 3 or 4 data servers on one 32-core machine, one pipeline without traffic, new JVMs,
one run each). A killed primary was reassigned in 140 ms; a change submitted as a primary was paused was active in
1.1 s, and as the leader was killed, in 0.41 s.

Confirming the leadership before planning put a round trip in front of every change. It now runs beside planning and
preparation. Medians of three consecutive series of 60 filter edits over HTTP: 62, 51 and 44 ms before, at a load
average near 40; 77, 52 and 33 ms after, near 90. The load differs too much to attribute a gain.
