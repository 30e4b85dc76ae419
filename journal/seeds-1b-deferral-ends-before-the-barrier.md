# The rest of seeds-1b: a fault ended an idle ingestor's deferral before its barrier

**Found by** a review of the [idle checks](seeds-1b-and-repair-22-refusals-of-harmless-changes.md).

**Symptom.** A change moved an idle ingestor between two sorts, and the control servers paused for 15 s during the commit. The sink got minute 5 from the old sort before minute 3 from the new one.

**Cause.** The deferral existed only in a preparation. It ended after 10 s or with the leader, and a new primary could append a record before the leader had asked it.

**Fix.** A partition appends no record from its answer to its barrier:

| Period | Rule |
| --- | --- |
| Before the commit | The deferral has no timeout, and outlasts a proposal with an unknown outcome. The commit has no effect if a partition has another generation than the one that answered. |
| After it | The pending change lists those ingestors, and their logs' slice items tell every primary (`deferralRevision`). |

**Test.** `SortedOrderTest.sortsTheFirstRecordOfAnIngestorWhoseMoveMeetsAFault`. Only its case `majority` fails without the fix; the gaps after a failover were narrower than its steps.

**Failed attempt.** The first version ended the deferral when the leader answered 503, although the proposal then committed.

**Cost.** Three fields. If the control majority is lost during such a change, the idle ingestor refuses records until it returns. A failover just before the commit gives the change a 503.
