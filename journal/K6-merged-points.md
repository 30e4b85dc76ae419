# K6: late records, and readings of several channels, became one InfluxDB point

**Found.** The design of [line protocol points](line-protocol-points.md) left both cases open.

**Cause.** After `set: {time: windowStart}`, all parts of a window have one series and time. A number is never a tag.

**Fix.** A partial window whose time is one of its bounds gets an offset below 10 ms, from its record number. A tag would have
started a series per late record. Parts from different partitions, or with different suffixes, collide once in 10^7 pairs.

**Cost.** As for [connectors-16](connectors-16-sliding-windows.md), and such a point's timestamp is not exact.

**Test.** `InfluxTest.storesEveryLateRecordThatHasItsWindowsTime`.

**Dimensions.** The schemas `{meter, time, channel: int}` and `{meter, time, wh: int}` differ only in a name, so the name decides
(`InfluxDimensions`). A dimension stays a field, which keeps existing queries working, and adds a code to the tag `_output`, which a chained
cluster of 0.2.0 ignores. Large identifiers share a code once in 65,521 pairs. An emitter of 0.2.0 starts new series at its first edit at level 2, so a later correction
of an earlier reading is a second point. So is a correction of the dimension itself. The tests are
`InfluxFormatTest.startsASeriesPerValueOfADimension` and `InfluxTest.storesAPointPerChannelAndReplacesACorrectedInt`.

**Open.** Under an uninformative name such as `n`, two records with the values 1 and 2 must be two points if it is a channel, and one if it is
a measured value, since 0.2.0 promises that a correction replaces a reading. The graph and the records are the same in both cases, so no
rule does both. Tagging every `int` would start a series per reading, and InfluxDB refuses writes after a million. Adding a hash of the numbers to the
timestamp needs no series, but falsifies every time and counts a corrected reading twice. So the graph must say which is meant, and
`set: {n: string(n)}` does. The expected failure now uses the name `n`; with `channel` it passes.

**Warning.** The merge is no longer silent: `PointMonitor` reads up to 128 KiB of an HTTP sink's lines per second, and the status
names two records that are one point, and that step (`PointMonitorTest`). A correction that closely follows its reading gets the
same warning.
