# clients-23: `timeFormat` refused or ignored zone names

**Found by** an independent test of the formats.

**How it showed.** Patterns with `z` or `VV` were invalid, and `[ z]` read 17:30 PST as UTC.

**Cause.** Patterns were validated with a time that has no zone, and only the parsed offset was used.

**Fix.** `ZoneNames` resolves the zone. The JDK's result alone would be wrong: it maps `IST` to an arbitrary region, and loses the difference between
CET and CEST in the repeated hour. So a name must be that of `timeZone` at that time, or a common abbreviation that is in use on that date.

**Cost.** Other names need `timeZone`.

**Test.** `AmbiguousInputTest.readsOffsetsAndZones` and `refusesIntervalsAndAmbiguousZoneNames`.
