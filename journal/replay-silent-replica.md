# A replay took an unreachable replica for an eviction

`ReplayRun` found it once each seed had to finish without full disks: a replay ended with "the log no longer holds the start", although no disk had been full.

Cause: A primary with an emptied disk reads retained entries from the other replicas. `ReplicaPages` omitted those that did not answer, and the replay reported the missing entries as dropped.

Fix: Without `--allow-partial`, such a gap is a 503 while a replica does not answer, so a running replay tries again for 30 s.

Test: `LogReaderTest`, and the seeds of `ReplayRun`.

Cost: While a replica is down, a replay of records that are really gone gets a 503 instead of the 409.

Generator: `ReplayRun` accepted that error after any full disk, which most long seeds have.
