# storage-21: a restored control state raised its generations until it admitted newer data servers

An independent test of backups found it, together with storage-22. Both are partly fixed.

**Symptom.** After 12 failovers under a backup from before a drain, the refused servers were admitted and deleted their logs. In
storage-22, the backup failed logs over to the servers that it admitted, and the newest control data then refused those.

**Cause.** Generations are compared as numbers, and the restored state issued the same numbers again.

**Fix.** A leader moves nothing and registers no restarted primary while a refused server that has seen at least its revision has said hello within 10 s.

**Cost.** Failovers and restarts wait until the newest control data is back, or until that server is stopped or restored too.

**What remains.** The leader cannot know that it is stale while all such servers are down, or before their first hello. Refusing them afterwards needs an identity for each
generation, in the stored state and in every slice. That was not attempted.

Stopping only the moves was not enough, because a registration raises generations too.

Test: `RestoredStateTest`, which also has the expected failure.
