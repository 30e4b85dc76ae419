# clients-11: nanosecond times early in 1970 became recent dates

**Found by** an independent test of the formats.

**How it showed.** A device's 00:30 on 1 January 1970 arrived as 2027, through `/write`, the Python client and a chained cluster.

**Cause.** The unit was inferred from the magnitude, although each of these sources defines nanoseconds.

**Fix.** An emitter's lines are read as nanoseconds. The other two sources default to nanoseconds, and a number that is also a recent time in
milliseconds or microseconds is refused. Reading it as nanoseconds would silently move to 1970 the records of those who relied on the inference. A
header carries this default, so that earlier servers ignore it and a retry keeps its content hash.

**Cost.** Milliseconds and microseconds on these two paths need their unit. Recent seconds keep working, so nanoseconds from 0.6 to 4.1 s after 1970
are still misread, except for the whole seconds.

**Test.** `AmbiguousInputTest.decodesTheIntendedValues` and `InfluxTest.acceptsTheWritesOfInfluxClients`. The remainder is an expected failure.
