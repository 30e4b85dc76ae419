# simulator-9: windows of shared keys went wrong during lags and edits

A random simulation of windows and sorts over several lagging ingestors (`SharedKeyRun`) failed 9 of 200 seeds. They had two causes.

**A window left through older downstream logic than one of its inputs has (eight seeds).** An edit of one input leaves a key's split windows to its owner. A lagging owner
emitted them together with the records that another ingestor had added after a later change downstream. The fix of [history-38](history-38-later-records-reach-former-sink.md) awaited only closed segments, and the owner had none.

Now every change downstream addresses a junction with several ingestors, and a partition that has passed it adds no record until the others have passed it too.
While the junction lacks memory, the waiting partition still emits its complete windows, because the lagging one may need that memory.

Cost: during a lag, the other ingestors' records stay in their logs after such a change, instead of in open windows. Their `late` outputs wait too.

**A punctual record became late (one seed).** A lagging record created a window that another ingestor had passed much later in ingest time, and the window was due at once.
After a gap of `idleTimeout` in the backlog it left as complete. That needs no edit.

Such a window is now due at the other ingestor's latest record of the key, or earlier when a record of the backlog passes it. Cost: it can stay open until the backlog has reached that time.

Tests: `LaggingOwnerTest`, `StateLimitTest.aWaitingOwnerReleasesTheMemoryThatALaggingInputOfASortNeeds` and `ClusterSimulationTest.mergesSharedKeysUnderRandomLagsAndEdits`.
