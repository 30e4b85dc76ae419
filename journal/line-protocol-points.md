# Keeping line protocol points apart

InfluxDB merges points that have one measurement, tag set and timestamp, and answers 204. With InfluxDB 1.6.7, release
0.1.0 stored 8,334 of 100,000 records without an event time, 100 of 300 exploded outputs, and 1 of 3 meters with an `int`
key. A line may depend only on its record, because a redelivery must produce the same point.

## Records without an event time

| Option | Outcome |
| --- | --- |
| Ingest time plus the row in the entry (0.1.0) | Every slice of an entry restarts at row 0. |
| Ingest time plus the record number | Unique, but late by 1 s per 10^9 records of the partition, without bound. |
| `_id` as a tag | Unique, but one series per record; InfluxDB's default limit is a million. |
| Ingest time rounded down to 10 ms, plus the record number modulo 10^7 | Chosen. |

A request has fewer than 10^7 records, so two points collide only if a partition's clock stands still for that many. Each
partition starts its counter at a hash of its id, because two ingestors that are fed the same records in lockstep would
otherwise collide. Where the counter wraps, points of one 10 ms interval are out of order.

## Keys and outputs

An encoder has the key's values but not its field's name, and steps may rename or drop that field. Turning the `int` field
into a tag would also conflict with the field that existing databases have. So the key is the additional tag `_key`. A
dropped key is hashed instead, since dropping it may be meant to withhold it. A tag cannot hold a line feed or a final
backslash. Percent-encoding would have changed the series of every value with `%`, so such values stay fields and are
hashed too.

The outputs of one record share its event time, and adding nanoseconds would falsify it, so the id's suffix is a tag. A
window's suffix has counters and positions that would start a series per window, and those are removed. Late records of
one key and window therefore share a point unless their own time is the line's.

A record with a string key, a required time, plain names and no suffix has the same line as in 0.1.0.
