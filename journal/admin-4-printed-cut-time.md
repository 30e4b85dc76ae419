# admin-4: the printed time preceded the cut

**Found by** an independent test of the backup procedure. A sink that deleted what had arrived after the printed time lost 260 of 32,180 records.

**Cause.** The clock was read before `CutLogs` was sent. Records delivered in between had their cursors in the backup.

**Fix.** The time is read after all replies and rounded up to a millisecond, and the logs hold their commits until that millisecond has ended.

**Tests.** The `restore` run of `ClusterSimulationTest`.

**Cost.** The pause of a backup can be 2 ms longer. Archives of earlier releases keep their early time.

**Why no generator reached it.** The simulated sinks were reconciled at a moment of the test's choice. They now use the time in the archive. Six seeds lost nothing with the early time, so the run also checks that it is within the hold.
