# admin-3: a server was `up` before it had copied the retained records

**Found by** an independent test of the recovery procedures. It replaced three disks, each once the previous server was `up`, and 14,000 of 120,000 retained records remained.

**Cause.** `up` meant that every replica had caught up with the unreleased entries. Only a learner's backfill was visible to the leader, as a delay of its catch-up.
That delay ended as soon as any peer was silent for 3 s, so a drain could also remove the last complete replica.

**Fix.** One rule replaces both. A peer is a *source* of a replica until it has answered that it has none of the offsets that the replica lacks. Primaries report the
sources. A server with a source is `recovering`, and a source of a learner is not removed. A source that is declared lost or down for 30 s does not count, and is replaced first.
"The backfill is pending" was rejected as the signal: a replica asks again every 10 s for entries that nobody has, so the state would flap.

**Tests.** `RetentionSimulationTest.keepsEveryRecordIfEachDiskIsReplacedOnceTheLastServerIsUp` and `drainsTheLastCompleteReplicaOnlyAfterItIsCopied`; `RetentionTest.endsABackfillOfEntriesThatNoPeerHas`.

**Cost.** A replaced disk is `recovering` for the whole copy. Two messages have a new field.

**Why no generator reached it.** The retention run waited for its own reading of every replica after each fault, and never for the reported state.
