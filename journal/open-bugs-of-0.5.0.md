# Causes of open bugs that independent tests of the 0.5.0 fixes found

The causes are from reading the code, and the fixes are untried.

| Id | In 0.4.0 | Cause | Possible fix |
| --- | --- | --- | --- |

**Checks that reviews found looser.** `RepartitionRun` accepts restore tags in any run that ever had an unkeyed `deduplicate`.

**Leads.**
Seed 70170 of `streams` timed out once after its faults.
