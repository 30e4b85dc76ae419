# leads12-2: an added timestamp field silently became the time of InfluxDB points

**Found.** A lead of an independent test of the connectors, reproduced in the planner: the change was accepted without a problem.

**Cause.** A line's timestamp is the first required `timestamp` field. Adding an earlier one, such as a date of installation, gives all of a key's
readings one point. So does removing the time, or making it optional, before another such field, or adding one to records without a time.

**Fix.** Such a change can be intended, so `PointTags` refuses it until `valueFields` lists the former field and not the new one. Reverts and rollbacks are exempt.

**Cost.** One more declaration. A new emitter has no former timestamp, so it is not checked.

**Test.** `EmitterDeclarationsTest.requiresADecisionIfAnotherFieldBecomesTheTimestamp` fails in all five cases without it.
