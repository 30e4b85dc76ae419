# operator-39: a drain stalled on a server without disk space

Found by an independent test of the operator's tools.

**Symptom.** The copy never finished, although another server had room.

**Cause.** The leader did not learn that the copy waited for space.

**Fix.** The primary reports such learners. After 5 s the leader chooses another server, if there is one, and avoids the
first for that log for 10 minutes.

**Cost.** One field in a log's status. A drain may then use a zone that the log already has.

**Test.** `DegradedDiskTest.drainsToAnotherServerIfTheFirstHasNoSpace`.
