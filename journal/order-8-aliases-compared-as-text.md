# order-8: known aliases of a sink were two sinks for ids and redirects

An independent test of the fixes for order and renames found it. With `localhost` and `127.0.0.1`, two outputs got one id, and a reordering redirect was accepted.

Both now compare normalized addresses.

The gates between a replaced ingestor and its successor compared text too, so new records overtook a backlog at an alias. The destinations
with a backlog now have an index by normalized endpoint, and a segment waits for its predecessors at all of them. A field of the command
selects that at feature level 2, so stored commands replay as before. It costs a wait for a backlog at an alias that does not answer.

Tests: `MovedBacklogTest.comparesKnownAliasesForIdsAndRedirects` and `SinkAliasTest`.
