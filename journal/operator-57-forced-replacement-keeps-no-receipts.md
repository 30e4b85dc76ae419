# operator-57: a forced replacement of an ingestor kept no receipts

Found by an independent test of the operator's tools. It is partly fixed.

**Symptom.** After `admin force-activation`, a retry got a second id and was counted twice, although all servers had returned.

**Cause.** The forced first barrier cancelled the copying of receipts. The command also released the logs of every ingestor that
the change had deleted, healthy ones included.

**Fix.** At feature level 2, those ingestors become forced receipt holders, whose logs stay for a day. No change waits for them.
The partitions of the ingestor with that name ask them until they answer, again after each failover. The copies answer only exact
retries, because a producer may have continued or restarted its sequence meanwhile.

**Cost.** A new partition refuses HTTP requests for up to 3 s while a forced holder does not answer. The entry point repeats them.

**What remains.** A retry that arrives while the former partition has no quorum gets a second id. Whether its first attempt was committed
is recorded only in that log, so the running servers are in the same state either way. Accepting it can duplicate it, dropping it
can lose it, and waiting is what the command is there to end.

Tests: in `ReceiptTest`, `keepsReceiptsThroughAForcedReplacement` and `keepsReceiptsThroughAForcedDeletion`; `ForcedReceiptTest`, which has the expected failure.
