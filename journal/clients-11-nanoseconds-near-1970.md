# clients-11: nanosecond times early in 1970 became recent dates

**Found by** an independent test of the formats.

**How it showed.** A device's 00:30 on 1 January 1970 arrived as 2027, through `/write`, the Python client and a chained cluster.

**Cause.** The unit was inferred from the magnitude, although each of these sources defines nanoseconds.

**Failed attempt.** `/write` and Python refused recent milliseconds and microseconds, and every line with `_id` and `_revision` was in nanoseconds.
A second test showed that this broke programs that rely on the inference, which 0.2.0 documents, and moved seconds in such lines to 1970.

**Fix, in part.** `/write` and Python infer as 0.2.0 did, and read every other number as nanoseconds. A line that starts its fields as an
emitter does is in nanoseconds if the time is a whole second. Otherwise it may be in seconds, and is refused if it may be in milliseconds or microseconds.

**What remains.** `1800000000000` without a unit is the same request from a millisecond clock in 2027 and a nanosecond clock in 1970. No rule
serves both, and the released one stays. So the original reproduction cannot pass for `/write` and Python: its `900000000000` to `3600000000000`
are also milliseconds of 1998 to 2084, which 0.2.0 documents as needing no unit. Its chained cluster gets the right times.

**Cost.** A line in an emitter's form needs `precision` for milliseconds or microseconds. Milliseconds that end in nine zeros, one instant in 11.6 days, are read as nanoseconds.

**Test.** `AmbiguousInputTest.decodesTheIntendedValues` and `defaultsToNanosOnlyIfNoUnitGivesARecentTime`, `InfluxTest.acceptsTheWritesOfInfluxClients`,
and Python's `test_producer_requests_nanoseconds_only_for_records`.

**Microseconds.** They end in nine zeros every 1,000 s, and were then read as 1970 in a line of an emitter's form. They are now
refused like all others. An emitter pads each time that would be refused or misread to 19 digits, so a chained cluster reads every
time exactly (`InfluxFormatTest.readsBackATimeEarlyIn1970`, `InfluxTest.storesAZeroPaddedTime`).

**The InfluxDB endpoints.** Their protocol defines nanoseconds, so they no longer infer a line's unit. Reading every number as nanoseconds would have moved
the times of a program that follows 0.3.0 to 1970 without an error. A number that is recent in another unit is therefore refused, and the error
names `precision` and `epochUnit` (`InfluxWriteTest.refusesATimestampWithoutAUnitThatIsRecentInAnotherThanNanoseconds`). Bare numbers in fields and in
other formats are inferred as before.
