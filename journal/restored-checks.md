# Checks that a review of 0.4.0 found loosened, and their strict versions

| Test | What was loosened | Now |
| --- | --- | --- |
| `CompilationOutOfMemoryTest` | Six expressions of `{400}` had become 24 of `{100}` | Both workloads run, and deliver with a heap of 64 MiB |
| `UnfinishedDrainTest` | The paused case was dropped, and the wait doubled | The emitter stays paused for 10 s first. Afterwards each second must bring 1,200 windows; about 2,190 arrive, which a `maxBacklog` of 64 KiB limits. That rate explains the doubled wait |
| `StalledSinkTest` | Both nodes were pinned to one server | See [its heap](pinned-nodes-in-held-changes.md#the-heap-of-stalledsinktest) |
| `DrainFailoverTest` | The setup was tried three times | It is repeated only after the leader has logged that server as slow or down |

Under a load of over 200 on 32 cores, each case of `CompilationOutOfMemoryTest` takes about 130 s instead of 40 s, and the second once missed its timeout.
