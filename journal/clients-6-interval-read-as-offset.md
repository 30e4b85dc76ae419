# clients-6: the interval 08:00-08:15 was read as a time with a UTC offset

**Found by** an independent test of the formats.

**How it showed.** Readings were delivered 7 to 15 hours late, without an error.

**Cause.** Any `-HH:MM` after a time was an offset.

**Fix.** After a time without seconds, it is refused if no inhabited zone has it. It is also refused if the time follows a space and the interval
would divide a day and last at most 3 hours, or 12 with `timeZone` or the end `-00:00`. The offset of `timeZone` itself is always accepted, since both readings then start
together.

**Cost.** A true `2026-03-02 04:00-05:00` needs `timeZone` or `timeFormat`. A longer interval, such as `00:00-06:00` without `timeZone`, is still an
offset: the same text is midnight in Chicago, and refusing it would stop every daily log from there. `AmbiguousIntervalTest` is its expected failure.

**Test.** `AmbiguousInputTest.refusesIntervalsAndAmbiguousZoneNames` and `readsOffsetsAndZones`.
