# io9-5, ops10-1: `timeFormat` was applied to typed times

**Found by** an independent test of the connectors.

**Symptom.** With a literal `Z` in the pattern and a `timeZone`, an instant moved by the zone's offset. Local times and dates became dead letters.

**Cause.** A transcoder writes a time as text, and the parser tries the pattern first.

**Fix.** For an ingestor with `timeFormat`, typed times get nine fraction digits, which such patterns do not match. The parser reads that form after the pattern has failed.

**Test.** `RegistryDecodingTest.ignoresTheTimeFormatForATypedTime` and `appliesTheTimeFormatToProtobufTextOnly`.

**Failed attempt.** Reading RFC 3339 text before the pattern, as the manual said. An independent test of that fix (ops10-1) showed that it silently moved the times of stored ingestors whose devices put a `Z` on local times.

**Second fix.** A pattern with nine fraction digits and a literal `Z` still matched, so a typed instant now ends in `+00:00`. A further case of the first test shows it.

**Reverted.** The Python client wrote a `datetime` in that form too. A review showed that this changed the text in a `string` field, and so the keys and upserted rows of a source that updates its client.
An independent test also found that it dropped the nanoseconds of a `pandas.Timestamp` (io12-4).
The client does not know the schema, so a fix needs a type marker in the request. `test_sends_a_datetime_for_a_string_field_in_iso_format` pins the text of 0.4.0.

**Remains.** A pattern that has the year, day and month in that order matches a Python `datetime`: `test_sends_a_datetime_that_the_time_format_does_not_match` is the expected failure. With nine fraction digits, it matches a transcoded time. A `google.type.Date` that fails the pattern is a dead letter.
