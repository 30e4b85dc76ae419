# ops11-10: two InfluxDB replays read no later corrections

An independent test of the upgrade resumed a replay of 0.4.0 with `--before-revision`. 100 of 100 points returned to their older values, with `exact: true`. Replaying the range again repairs them.

Only `RangeFinder.findStatelessRanges` adds the ranges of later corrections, so a stored cursor lacks them, and it no longer lists its finished partitions. A replay without `--before-revision` has no such ranges either, so it overwrites a correction that arrives while it runs.

No fix was attempted, and no test shows it.
