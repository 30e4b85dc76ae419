# history-14: a former task finished a reprocessed backlog with the earlier filter

An independent check of client histories cut an emitter's server off from the leader, and reprocessed the backlog after the failover.
The former task skipped the second segment under its old filter and finished its cursor, so the new outputs never arrived.

The fence of [K3](K3-cursor-fence.md) covers all of a node's cursors on a partition, which ends that case. One interval remained: a
log learns of the new generation only when its task starts, and the repair was answered at its commit. A server that had lost the
leader and had not failed over yet could finish the backlog after the answer. A redirect, reprocess or discard is now answered once
the input logs report the fence.

Cost: the answer waits for the new tasks, and for 5 s if they do not start. A former task that nothing replaces within that time can
still finish the backlog with the earlier logic.

Tests: `ReplacedEmitterTest.finishesNoReprocessedSegment`, `RepairEndpointsTest.answersARepairOnceTheLogRefusesTheFormerTask`.
`confirmsNoRepairWhileTheLogAcceptsTheFormerTask` is the expected failure for the remainder.
