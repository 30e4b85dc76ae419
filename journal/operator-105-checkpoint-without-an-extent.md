# operator-105: a grown file was sent again if its checkpoint was older than 0.2.0

**Found by** an independent test of upgrades. After the upgrade step, a run of the new `send` on the unchanged file, one appended line made it send all 101 records under new ids.

**Cause.** Such a checkpoint has no byte count, so it matches only the whole file. A run that had nothing to send did not save the count.

**Fix.** `FileSender` saves the checkpoint as soon as it has matched, at the cost of one write. A file that grows before that run is still sent again, as the program that wrote the checkpoint did.

**Test.** `SenderTest.sendsOnlyTheGrowthAfterARunOnACheckpointWithoutAnExtent`.
