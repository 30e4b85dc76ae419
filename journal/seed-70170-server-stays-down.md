# Seed 70170 of `streams`: the simulator left a server down

**Found by** a run of fresh seeds at d2a9433d. A change never became active.

**Cause.** The fault schedule, not the product. It cut the power of a server with a throttled CPU 5 ms before the end of all faults. That crash runs in the server's own event loop, so the throttling delayed it past both restarts of `FaultSchedule.heal`. Another replica of its logs had just restarted and was not yet trusted, so those logs waited for the server, as documented.

**Fix.** `heal` waits for pending crashes before it restarts the servers. At d2a9433d, the seed passes with one more restart. Other runs keep their traces.

**Test.** `FaultScheduleTest.restartsAServerWhoseCrashIsDelayedByAThrottledCpu`.

**Cost.** None.
