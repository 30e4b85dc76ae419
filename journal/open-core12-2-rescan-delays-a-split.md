# core12-2: a split waits 3 s for a new primary's rescan

An independent test split a window of two ingestors with 700,000 open windows, 10 s after a failover. The next record took 3.2 s. The fixes of [core9-2](core9-2-pause-makes-other-feed-late.md) and [core11-2](core11-2-split-after-pause-expires-state.md) caused it together.

**Cause.** Until its rescan ends, a new primary does not know whether a row is overdue, so the barrier waits. The rescan examines 4,096 keys for each entry, and a quiet input has one a second.

**Designs, neither built.** The barrier could ignore unknown keys, but a split after a failover and a pause would then expire state again, which is worse than the stall.
Heartbeats every 50 ms during a rescan would shorten the period, but not end it. A complete fix replicates the earliest due time. It has no test.
