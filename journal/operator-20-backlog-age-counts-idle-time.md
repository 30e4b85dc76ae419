# operator-20: a record that followed 30 s of silence was reported as 30 s old

An independent test of the status found it. The age came from the cursor's mark, which has the time of the last finished entry.

A log's primary now remembers the time of each record that follows a second without any. It keeps up to 64 of them for each
partition, in memory. After a failover of the log, and for a cursor beyond those that has not moved for a second, `BacklogAges` reads the
time from the log. Until then, which takes up to 2 s, the age can include the idle time.

Tests: the three tests of the age in `LogInspectionTest`.

**Cost.** Up to 64 times in memory for each partition, and a read of the log for an older cursor.
