# K6: late records, and readings of several channels, became one InfluxDB point

**Found.** The design of [line protocol points](line-protocol-points.md) left both cases open.

**Cause.** After `set: {time: windowStart}`, all parts of a window have one series and time. A number is never a tag.

**Fix.** A partial window whose time is one of its bounds gets an offset below 10 ms, from its record number. A tag would have
started a series per late record. Parts from different partitions, or with different suffixes, collide once in 10^7 pairs.

**Cost.** As for [connectors-16](connectors-16-sliding-windows.md), and such a point's timestamp is not exact.

**Test.** `InfluxTest.storesEveryLateRecordThatHasItsWindowsTime`.

**Open.** The schemas `{meter, time, channel: int}` and `{meter, time, wh: int}` differ only in a name. Two records with the
values 1 and 2 must be two points in the first, and one in the second, where the manual promises that a correction replaces a
reading. No rule on types and values does both. Tagging every `int` would also start a series per reading, and InfluxDB refuses
writes after a million. So the graph must say which is meant, and `set: {channel: string(channel)}` does.

**Failed attempt.** An `int` or optional `string` with a name such as `channel` or `sensor_id` was added to the series. The reproduction passed, but
independent tests found [four regressions](connectors-100-too-many-dimensions.md) in two versions, so it was undone.

**Warning.** The merge is no longer silent: `PointMonitor` reads up to 128 KiB of an HTTP sink's lines per second, and the status
names two records that are one point, and that step (`PointMonitorTest`). A correction that closely follows its reading gets the
same warning.
