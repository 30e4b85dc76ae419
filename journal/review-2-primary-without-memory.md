# review-2: a junction stopped without an error on a primary that could not load its state

A review of the code found it. The log served, so the leader saw nothing wrong, and no task existed that could show an error. The part of the
state that had been loaded also took the memory of the server's other pipelines.

Such a primary now discards that part, shows the shortage as the junction's error, and sets `LogStatus.lacksMemory`. The leader moves the log to a
replica that has not failed in this way. If there is none, the primary loads the state again once memory has been released.

Cost: a junction returned to its pinned or preferred server after 30 min or a change of the leader, until [J45](J45-junction-returns-to-a-full-server.md) was fixed.

Tests: `StateLimitTest.aPrimaryWithoutMemoryForItsStateIsReplacedByAnotherReplica` and the one after it.
