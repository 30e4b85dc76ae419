# operator-27: logs kept two replicas in one zone after a drain had ended

An independent test of the operator's commands found it. The only server of one zone was drained and undrained. When another zone then
failed, three of four ingestors stopped.

A drain accepts any zone for the replicas that it moves, and no rule moved a replica to regain a zone. Now `ZoneDiversity` finds the logs
that have two replicas in one zone and none in a zone with a stable server, and the leader replaces one of those two followers.

That costs one copy of each such log, at most eight at a time for a server. `ZoneDiversityTest` shows the fix.

`PlacementTest.movesNothingWhenTheLeaderIsPausedOrIsolated` expected generation 1 of every log after its faults. Its dead-letter logs
start in two zones and now gain the third, so it lets that finish first, and expects exactly the assignments from before the faults.
