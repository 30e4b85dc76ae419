# history-46: an emitter overtook its own backlog at a known alias of its sink

An independent test of the core changed `127.0.0.1` to `localhost` for a native sink, and for an emitter behind a `sort`. Only a shared sink ordered
the two addresses, and it excludes both cases. Such a segment now waits at its gate for the backlog at the alias, which is also the cost.

Test: `SinkAliasTest.deliversItsOwnBacklogFirstBehindASort`.
