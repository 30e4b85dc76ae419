# history-14: a former task finished a reprocessed backlog with the earlier filter

An independent check of client histories cut an emitter's server off from the leader, and reprocessed the backlog after the failover.
The former task skipped the second segment under its old filter and finished its cursor, so the new outputs never arrived.

The fence of [K3](K3-cursor-fence.md) covers all of a node's cursors on a partition, which ends that case. One interval remained: a
log learns of the new generation only when its task starts, and the repair was answered at its commit. A server that had lost the
leader and had not failed over yet could finish the backlog after the answer. A redirect, reprocess or discard is now answered once
the input logs report the fence.

That wait ended after 5 s with a confirmation, and it ignored a log that did not answer. The server that runs the repair now asks each
input log to commit the fence, so it no longer depends on the new tasks. If a log does not confirm that, the answer is 503 and says that the
repair is committed.

Cost: one entry in each input log, and a repair is not confirmed while one of them has no quorum.

Tests: `finishesNoReprocessedSegment` and `deliversNothingOnceFencedWithoutASuccessor` in `ReplacedEmitterTest`;
`answersARepairOnceTheLogRefusesTheFormerTask` and `confirmsNoRepairWhileTheLogAcceptsTheFormerTask` in `RepairEndpointsTest`.
