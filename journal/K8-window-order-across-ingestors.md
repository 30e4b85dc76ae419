# K8: the windows of a key with several ingestors were delivered out of order

A review of the manual against the requirements found it. The partition that passed a window last emitted it, and consumers read partitions
independently, so any backlog reordered a key's windows.

The partition that has emitted a key's window now owns the key, and the others defer their complete or idle windows to its next sweep. At a barrier,
a partition leaves the key to an owner that has yet to flush. The state already recorded that partition, so no format changes.

Cost: such a window waits for the owner's next entry or heartbeat, about 50 ms, and takes its id from the owner.

A barrier also leaves a key to an owner outside the change's scope. That emits the split windows at its next sweep or record of the key, and at the latest before its own next barrier, so under the same logic.

What remains: another partition must emit the windows if the owner ends at the barrier or has already passed one of that revision or later. The same holds if a further stateful junction may follow,
whose own split must have them, and beyond 4,096 open windows of a key. Keeping the order there needs every consumer to wait across partitions, which was not attempted.
Holding a key's windows in the junction until the former owner's cursors have finished was examined and not implemented: one stalled sink would then stop the windows of its siblings, against P9.

Tests: `WindowCompletenessTest.deliversTheWindowsOfAKeyFromTwoIngestorsInOrder` and the two tests after it; a disconnected owner is an expected failure. In `LaggingPartitionTest`,
the chained window's last input now comes from the sort, because the owner releases it.
