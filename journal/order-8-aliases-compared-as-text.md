# order-8: known aliases of a sink were two sinks for ids and redirects

An independent test of the fixes for order and renames found it. With `localhost` and `127.0.0.1`, two outputs got one id, and a reordering redirect was accepted.

Both now compare normalized addresses. The gates between a replaced ingestor and its successor still compare text, because their groups are indexed by destination.

Test: `MovedBacklogTest.comparesKnownAliasesForIdsAndRedirects`.
