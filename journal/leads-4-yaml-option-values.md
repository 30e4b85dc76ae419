# leads-4: format options in a graph file changed silently

**Found by** an independent test of graph files.

**How it showed.** A source's `nullValues: [-9999]` had no effect, and `constant.firmware: 1.10` became `1.1`.

**Cause.** Numbers were parsed as doubles, and a list, map or null became the empty string.

**Fix.** The options of sources and lookups keep their text. A source's list is joined with commas. A graph file refuses a map, a null, and a list for
an option with one value.

**Cost.** A stored list now takes effect. A JSON request to `/v1/changes` still has JSON numbers, so it must quote `1.10`.

**Test.** `GraphFileTest.keepsValuesAsWritten` and `refusesValuesThatYamlChanges`, and `MessageDecodersTest.readsAListAsTheValuesOfAnOption`.
