# connectors-100, connectors-101: dimensions stalled an InfluxDB emitter, and doubled corrected points

**Found by** an independent test of the fix of [K6](K6-merged-points.md), which caused both.

**How it showed.** `site_id` and `tariff` of 40,000 sites exceeded InfluxDB's 100,000 values for the tag `_series`, and the emitter stalled. A replay
that corrected `tariff` left both points.

**Cause.** Attributes of a reading counted as dimensions, and the tag had a value for each combination of them and a dropped key.

**Fix.** Only whole names that index the readings of one key are dimensions. Their code has at most 65,521 values, and is in the tag `_output`.

**Cost.** Readings that differ only in a numeric tariff or site are one point, as in 0.2.0. A correction of a channel's number is a second point.

**Tests.** `InfluxFormatTest.boundsTheTagValuesOfDimensions` and `startsASeriesPerValueOfADimension`.
