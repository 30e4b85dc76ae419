# stress-20: a window over many idle ingestors kept servers busy

An independent test with recorded histories saw three cores in use for 350 ingestors and 9 records a second.

**Cause.** Each due window, and each sweep that emitted one, asked every idle partition for a heartbeat, up to 20 times a second.

**Fix.** `InputWatermark` leaves 2 ms for each partition between two such rounds, and at most 1 s. A sweep continues only on its own partition.

**Cost.** With 350 idle ingestors, a complete window can wait for two rounds, or 1.4 s.

**Test.** `IdleIngestorsTest` counts 17 messages for each ingestor, and 41 without the fix. Processor time was not measured again.
Without the fix, that test's last window was also still missing after 20 s. That was not diagnosed.
