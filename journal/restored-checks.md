# Checks that a review of 0.4.0 found loosened, and their strict versions

| Test | What was loosened | Now |
| --- | --- | --- |
| `CompilationOutOfMemoryTest` | Six expressions of `{400}` had become 24 of `{100}` | Both workloads run, and deliver with a heap of 64 MiB |
| `UnfinishedDrainTest` | The paused case was dropped, and the wait doubled | The emitter stays paused for 10 s first. Afterwards each second must bring 1,200 windows; about 2,190 arrive, which a `maxBacklog` of 64 KiB limits. That rate explains the doubled wait |
| `StalledSinkTest` | Both nodes were pinned to one server | See [its heap](pinned-nodes-in-held-changes.md#the-heap-of-stalledsinktest) |
| `DrainFailoverTest` | The setup was tried three times | It is repeated only after the leader has logged that server as slow or down |
| `RunChecker` | No output made a change visible for P6 if the change was behind its window, or if its node also read a window | `Revisions.hasNewLogic` compares the paths of the output's own stream. Only an output of an unchanged stream is exempt, because P6 starts "once a sink has seen new logic". `RevisionsTest` has an edit on each path |
| `ClusterSimulationTest`, `JunctionStreamTest` | Seeds 3976, 8483 and 3451 stayed pinned while the generator changed | All three passed with their fixes reverted. `SortStallTest` scripts the [first two](stream-stalls.md) and `CompletionQueueTest` the third, and each fails without its fix |
| `StreamCluster` | The wait for held rows was 5 min, and restarted at each output | One fixed deadline: a heartbeat interval for each `window` or `sort` in a row, one to find a partition idle, one more in a run with faults, and 15 s. The slowest default seeds need all but those 15 s |
| `IdleIngestorsTest` | The budget grew from 28 to 58 messages for each idle ingestor, without a measurement | The budgets follow the measurements below |
| `ClientCertificateTest` | One failed handshake was skipped, whoever made it | A failed handshake of the sink fails the test, and only those of other clients are skipped. The first failure was not reproduced in 700 runs with new keys and no retry, so its cause remains unknown |

Under a load of over 200 on 32 cores, each case of `CompilationOutOfMemoryTest` takes about 130 s instead of 40 s, and the second once missed its timeout.

| Messages with 350 ingestors | Measured | Budget |
| --- | --- | --- |
| Separate idle pipelines with a window each, in 15 s | 726 in all; the servers' heartbeats are 720 | Less than one for each pipeline |
| One window that emits 15 times in 4 s, for each ingestor | 5 causal cuts of 6 messages, and 24.5 others | 5 cuts, and less than 26 others |
| That window while it is open and idle, for each ingestor in 30 s | 122 | Less than 130 |

The former total of 28 does not return, because the cuts are what makes a window complete.
