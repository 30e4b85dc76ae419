# history-12: a corrected clock step froze the ingest time

Found by an independent test of recorded histories.

**Symptom.** After a clock had been an hour ahead for one request, `deduplicate` with `within: 1s` passed one of six readings
that were 2 s apart.

**Cause.** The ingest time was the maximum of the log's latest time and the clock.

**Fix.** It is now at least the latest time plus 99% of the monotonic time since then. Standbys measure that time too, so it
survives a failover. Ignoring a forward step was rejected: if the step is a correction, valid records would exceed
`maxClockSkew`.

**Cost.** The ingest time stays ahead for a hundred times the step, and intervals are 1% short until then. While it is ahead,
the idle time before a restart of the new primary's process does not count.

**Test.** `IngestTimeTest`.
