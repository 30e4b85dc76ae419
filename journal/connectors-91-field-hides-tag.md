# connectors-91: one empty string hid a tag from every InfluxDB query

**Found by** an independent test of the connectors.

**How it showed.** After one record with `site: ""`, `WHERE site = 'north'` found none of 100 points.

**Cause.** A required string that a tag cannot hold was written as a field of the same name, and InfluxQL prefers the field.

**Fix.** At feature level 2 that field is `_value_site`, so the schema alone decides which names are tags. The decoder maps it back.

**Cost.** A chained cluster of 0.2.0 refuses such a line, so it must be upgraded first. An emitter of 0.2.0 keeps its lines until it is edited,
and a database that has the field already needs `site::tag`.

**Test.** `InfluxFormatTest.neverWritesAFieldUnderTheNameOfATag`.
