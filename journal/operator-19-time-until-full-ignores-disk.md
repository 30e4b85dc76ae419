# operator-19: `secondsUntilFull` was 1,069 just before the first refusal

An independent test filled a small disk budget behind a dead sink. The time and the ratio behind the alert knew only `maxBacklog`.

A log now reports the lesser of that and the size at which its primary's disk budget would refuse it. The estimate assumes that the
other logs do not grow. A follower's disk counts once it is full.

Test: `LogInspectionTest.limitsTheReportedBacklogToTheDisk`.

**Cost.** None is known, and none was measured.
