# K3: a cursor's fence did not survive a failover of its log

**Found by** a review of `CursorService`. It never showed on a cluster.

**Cause.** The fence was in memory until the new generation's first advance, and covered only the cursor that was opened. The log's next
primary could accept an advance or a finish of the former generation, which after a redirect covers records that went to another sink.

**Fix.** The log commits the generation to all of the node's cursors on the partition before it answers. Queued advances are committed with
the fence. In the same code, a restarted lane's closed cursor could replace a queued mark with an older one, which kept a full log full
(a simulator find); the higher mark now stays.

**Cost.** One commit when a task starts in a generation above the first. No format changes.

**Test.** `CursorServiceTest`.
