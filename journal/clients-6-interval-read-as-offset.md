# clients-6: the interval 08:00-08:15 was read as a time with a UTC offset

**Found by** an independent test of the formats.

**How it showed.** Readings were delivered 7 to 15 hours late, without an error.

**Cause.** Any `-HH:MM` after a time was an offset.

**Fix.** After a time without seconds, it is refused if no inhabited zone has it. It is also refused if the time follows a space and the interval
would last at most 12 hours, and divide a day or lie between two full hours. The end `-00:00` is refused at any length. The offset of
`timeZone` itself is always accepted, since both readings then start together.

Any length is refused if the date has dots, or if `timeZone` is neither UTC nor west of it, since such a source has no negative offsets.

**Cost.** A true `2026-03-02 00:00-06:00` needs `timeZone` or `timeFormat`, so a daily log from Chicago in that form needs an option.

**Open.** After a `T`, ISO 8601 defines the text as an offset. Nearly every time with a western offset is also an interval of some length, so
refusing the remaining lengths would refuse the form itself: `2026-03-02 18:00-08:00` is what Python's `isoformat(' ', 'minutes')` writes in California. `AmbiguousIntervalTest` is the expected failure.

**Test.** `AmbiguousInputTest.refusesIntervalsAndAmbiguousZoneNames` and `readsOffsetsAndZones`.
