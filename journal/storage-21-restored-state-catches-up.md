# storage-21: a restored control state raised its generations until it admitted newer data servers

An independent test of backups found it, together with storage-22.

**Symptom.** After 12 failovers under a backup from before a drain, the refused servers were admitted and deleted their logs. In
storage-22, the backup failed logs over to the servers that it admitted, and the newest control data then refused those.

**Cause.** Generations are compared as numbers, and the restored state issued the same numbers again.

**Fix.** A leader moves nothing and registers no restarted primary while a refused server that has seen at least its revision has said hello within 10 s.

**Cost.** Failovers and restarts wait until the newest control data is back, or until that server is stopped or restored too.

Stopping only the moves was not enough, because a registration raises generations too.

**Second fix.** The leader cannot know that it is stale while all such servers are down, and it admitted them afterwards. A data server now stores the
id of the consensus entry with which it last got a new generation (`EntryId`), and the state records the ids that it has applied
(`AppliedEntries`). Ids are random per term, so no number of failovers makes a restored state include them. This adds a field to updates, hellos and snapshots.

A server that has accepted generations from the restored state is in turn refused by the newest one, and keeps its logs. That is intended: it can hold
records that only the other history knows.

Test: `RestoredStateTest`, which restores a backup of the consensus log.
