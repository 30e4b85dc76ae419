# A cold restore did not say where its partitions continue

**Found by** an independent test of the fixes of restores, as a lead.

**Cause.** `nextIds` came only from an archive, although native producers and sinks that store only ids need them after a cold backup too.

**Fix.** A partition logs its `nextId` when it serves in a new restore epoch and has no record of that epoch yet.

**Test.** `ResendTest.storesTheRequestsThatARetryOvertakesAfterARestore` compares the lines with the `nextIds` of an archive.

**Cost.** The operator collects them from the logs of all data servers.

**Why no generator reached it.** The simulator restores only archives.
