# audit-1: a keyed relay makes the readings of different meters one InfluxDB point

An independent audit inserted a relay with `key: feeder` behind an ingestor with the `int` key `meter`. 96 of 100 readings shared a series and a
timestamp with another.

**Cause.** The series had only the current key, while `PointTags` exempted every former key from `tags`.

**Fix.** `InfluxSeriesWriter` writes the former keys into `_key` or `_series`. Where it cannot, because a step dropped the field or a window precedes
the relay, `PointTags` requires `tags`.

**Test.** `InfluxFormatTest.keepsTheKeyFromBeforeARelayInTheSeries`, `distinguishesEachCombinationOfTheKeysFromSeveralRelays`, and
`EmitterDeclarationsTest.requiresTagsIfTheSeriesCannotHaveTheKeyFromBeforeARelay`.

**Cost.** The affected emitters write other series, also for a backlog. So does one behind a step that overwrites an `int` key field with a value
computed from it.

**Why no generator reached it.** No checker compares points, and the simulated sinks have no format.
