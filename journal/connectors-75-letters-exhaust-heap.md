# connectors-75: the dead letters of several sources with a wide schema exhausted the heap

**Found.** An independent test of the connectors, with ten Kafka sources of 200 fields and small messages with an unknown field.

It has the cause, the fix and the test of [connectors-69](connectors-69-long-errors.md).

**Cost.** None is known, and none was measured.
