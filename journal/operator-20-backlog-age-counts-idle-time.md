# operator-20: a record that followed 30 s of silence was reported as 30 s old

An independent test of the status found it. The age came from the cursor's mark, which has the time of the last finished entry.

A log's primary now remembers the time of each record that follows a second without any. It keeps up to 64 of them for each
partition, in memory. So after a failover of the log, or for a cursor beyond those, the age can still include idle time.

Test: `LogInspectionTest.measuresTheAgeFromTheFirstWaitingRecord`. The expected failure is
`measuresTheAgeFromTheFirstWaitingRecordAfterAFailover`.
