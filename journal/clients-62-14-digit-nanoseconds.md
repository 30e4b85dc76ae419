# clients-62: a nanosecond time of 14 digits was refused in line protocol

**Found by** an independent test of the connectors.

**How it showed.** 08:00 on 1 January 1970 got 400 from `/write`, and became a dead letter when an emitter had written it.

**Cause.** `TimestampParser` reads any 14 digits as `yyyyMMddHHmmss` before it considers the default unit.

**Fix.** Where nanoseconds are the default, `InfluxDecoder` reads an unquoted number of 14 digits as such, unless it is a date from 1990 to 2099.
An emitter pads those.

**Cost.** A compact date outside those years needs `timeFormat` there.

**Test.** `InfluxFormatTest.readsBackATimeEarlyIn1970`.
