# J20: a sink counts twice what it got between a backup's cut and its restore

**Found by** a review of the manual.

**Why the facts are gone.** Take one backup and two histories: in the first, the original cluster stops at the cut; in the second, it delivers more before it stops. The restored cluster gets the same archive and the same repeated requests in both, so it delivers the same outputs.
In the first history they must all count, and in the second they must not. Only the sink can tell the two apart.

| Considered | Why it fails |
| --- | --- |
| Give a repeated record its original id | The id is a position in a partition, which followed from the order of all producers' requests after the cut. No copy of that order remains. |
| Derive ids from the producer and sequence | Other sources have neither. A window's id follows from its first record and its content from timing, so equal ids would hide other contents, against P4. |
| Delete the later outputs from the sink | HTTP, Kafka, MQTT and native sinks have no deletion, and a row in a database does not state when it arrived. |

**What exists.** New ids and restore tags keep the two clusters' outputs apart, `restore` prints the cut, and [the manual](../docs/backup.md#reconciling-a-sink) has the reconciliation.

**Expected failure.** `ResendTest.deliversNoSecondCopyOfARequestAfterTheCut`.
