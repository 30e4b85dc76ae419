# J42: state that fits nowhere stops its pipeline, and a start replays it

**Found by** a review of the documented limits. Nothing inside the fault model showed, so the product is unchanged.

**State beyond memory and disk.** The junction can only wait or drop state, and dropping it would give wrong answers. The largest pipeline waits with an error, its records stay in the logs, and the others continue
(`StateSpillTest.aJunctionThatFillsItsDiskShareStopsNoOtherAndContinuesWithMoreSpace`).

**The replay at a start.** With one faulted server, a standby that already holds the state takes over (`StateSpillTest.tenTimesTheMemoryFailsOverWithinASecondAndNeverReadsOnTheShard`), and the restarted server is not chosen
while it replays. A flow waits for a replay only if all replicas have restarted, or if there is one. The time bounds cover neither, and no state is lost (`restartedServersRebuildTheirSpilledStateFromTheLog`).
A standby that had to discard its state, because it did not fit on its disk either, is the exception: a failover to it replays the log, which its warning announces.
