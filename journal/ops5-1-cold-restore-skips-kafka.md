# ops5-1: after a cold restore, a Kafka source skipped messages

**Found by** an independent test of the recovery procedures. The original had deleted the pipeline after the backup, and the restored total was 10 instead of 110.

**Cause.** A source follows its group's final mark unless the restore epoch has risen, and copied data directories look like a long power loss.

**Fix.** Only the operator knows that they are copies, so the procedure has `server --restored-from TIME`. The leader then starts a restore epoch and records a gap before it admits any server.
Ignoring a final mark with the ingestor's own name was rejected: a pipeline that returns from another cluster would read that cluster's messages again.

**Tests.** `ColdRestoreTest` shows the epoch, and `KafkaRestoreTest` what a source does in one.

**Cost.** A cold restore without the option behaves as before.

**Why no generator reached it.** No run restores all disks.
