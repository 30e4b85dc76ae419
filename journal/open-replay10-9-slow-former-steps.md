# replay10-9: the count of surplus outputs is as slow as the bad change

[The first fix](replay10-9-replay-evaluates-slow-bad-steps.md) skips only records that the live graph never evaluated. No log stores which records had an output, so the others need their former steps.
A time limit would make `exact` depend on the load. A count after the deliveries would repair the sink sooner, but the former steps also tell a PostgreSQL sink that keys have moved.

Expected failure: `ReplayOutputsTest.isFasterThanASlowBadChange`.
