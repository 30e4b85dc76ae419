# connectors-63: the records of a replayed message went to other InfluxDB series

**Found by** an independent test of the fix of K22.

**How it showed.** A correction of three replayed readings added three points.

**Cause.** Their suffixes looked like those of an `explode`, and so became the tag `_output`.

**Fix.** The suffixes are `/m0`, `/m1` and so on, which the tag omits. A line without an event time keeps them,
because the records of one message would otherwise be one point.

**Cost.** One more pattern match for a line with a suffix.

**Test.** `InfluxFormatTest.tagsTheIndexInAReplayedMessageOnlyWithoutAnEventTime`. `UndecodableReplayTest` expects the new suffixes.
