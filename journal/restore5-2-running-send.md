# restore5-2: a `send` that was retrying during a restore hid the lost records

**Found by** an independent test of the fixes of restores. 629,143 of 3,000,000 acknowledged records were missing after a cold backup.

**Cause.** The run read the restores only at its start. The restored cluster accepted its retry with a high sequence, so each probe of a lost request got 409, like that of a stored one.

**Fix.** A run belongs to one history (restore5-1). Its requests carry `Penstock-Known-Restore`, and a cluster with a later restore answers 412 before any effect. Control servers locate no ingestor until they have recorded the cold restore, since a data server would cache that route without the gap.

**Tests.** `HttpIngestTest.refusesASourceThatDoesNotKnowTheLatestRestore` and `ColdRestoreTest.locatesNoIngestorWithoutTheGap`.

**Cost.** A new header and status. Such a run fails, and the same command continues it. A pipe cannot be sent again, so it goes on without the header.

**Why no generator reached it.** `send` does not run in the simulator.
