# clients-51: `08:00:00-08:15`, `08:00-0815` and `13:00-14` were read as offsets

**Found.** An independent test of the formats.

**Cause.** The check of clients-6 covered only `HH:MM-HH:MM`.

**Fix.** A negative offset that no inhabited zone has is refused in every form but that of RFC 3339, with a `T` and seconds. A
historical offset in another form needs `timeZone` or `timeFormat`.

**Test.** `AmbiguousInputTest.refusesIntervalsAndAmbiguousZoneNames`.

**Cost.** A historical offset outside RFC 3339's form needs an option.
