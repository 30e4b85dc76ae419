# operator-78: a rollback past a reused name made the control replicas diverge

An independent test of the operator's tools found it in a cluster with control servers of 0.2.0 and an upgraded leader. A rollback renamed an emitter and
gave its id to another one. The earlier servers then held the renamed emitter as removed.

**Cause.** The [fix of leads-6](leads-6-rollback-past-a-rename.md) changed how such a delta is applied, and the planner produced it at any feature level.

**Fix.** At level 1, the planner refuses a change that renames a node and reuses its id.

**Cost.** Such a rollback needs `finalize-upgrade`, or two changes. Matching the nodes by name, as 0.2.0 did, would give one node another's state.

Test: `FirstLevelRenameTest`.
