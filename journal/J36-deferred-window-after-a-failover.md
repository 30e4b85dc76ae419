# J36: a window of two ingestors came two minutes late

`ReplayRun` showed it in about 1 of 100 seeds, once it waited only 60 s again and no longer stepped the clocks by 8 days.

Cause: The keys of windows that wait for another ingestor are not replicated. A new primary found them only by a sweep, after two or three heartbeat intervals of up to a minute.

Fix: A task that takes over a stream starts with an interval of 1 s, and doubles it with each round. Doing that for new junctions too changed which records a `sort` finds late, and is not needed.

Test: `DeferredWindowTest`.

Cost: Up to six more rounds of heartbeats after a failover or move.

Generator: The run had reached it, and its wait had been raised.
