# connectors-15: a `{FIELD}` topic level made CSV messages with that column dead letters

**Found.** An independent test of the connectors.

**Cause.** The level was passed as `constant.FIELD`, which conflicts with a column.

**Fix.** The decoder is told that these constants give way to a column.

**Cost.** None.

**Test.** `MessageDecodersTest`.
