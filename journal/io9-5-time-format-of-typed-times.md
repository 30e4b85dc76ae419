# io9-5, ops10-1: `timeFormat` was applied to typed times

**Found by** an independent test of the connectors.

**Symptom.** With a literal `Z` in the pattern and a `timeZone`, an instant moved by the zone's offset. Local times and dates became dead letters.

**Cause.** A transcoder writes a time as text, and the parser tries the pattern first.

**Fix.** For an ingestor with `timeFormat`, typed times get nine fraction digits, which such patterns do not match. The parser reads that form after the pattern has failed.

**Test.** `RegistryDecodingTest.ignoresTheTimeFormatForATypedTime` and `appliesTheTimeFormatToProtobufTextOnly`.

**Failed attempt.** Reading RFC 3339 text before the pattern, as the manual said. An independent test of that fix (ops10-1) showed that it silently moved the times of stored ingestors whose devices put a `Z` on local times.

**Second fix.** A pattern with nine fraction digits and a literal `Z` still matched, so a typed instant now ends in `+00:00`. The Python client writes a `datetime` in that form too, because a pattern with the day before the month had matched it.
The tests are a further case of the first, and `test_sends_a_datetime_that_the_time_format_does_not_match`. A `datetime` for a `string` field now has nine fraction digits too.

**Remains.** A pattern that has the year, day and month in that order, and also nine fraction digits, still matches. A `google.type.Date` that fails the pattern is a dead letter.
