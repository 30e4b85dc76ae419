# connectors-97: many retained messages turned off the filter of MQTT redeliveries

**Found.** An independent test of the connectors got 25 ids for 15 readings, with 40,000 retained topics in 3.1.1.

**Cause.** Skipped messages use packet ids and are not stored. A jump by over half the ids looked like an early reuse.

**Fix.** The first skipped message after a stored one stores a marker, after which any packet id may follow.

**Cost.** One slot of the hashes per run of skipped messages. An early reuse directly after one is not noticed.

**Test.** `MessageFilterTest.takesNoGapAfterAnEmptyMessageForAReuseOfPacketIds`.
