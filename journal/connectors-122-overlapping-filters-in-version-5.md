# connectors-122: an edit of an MQTT 3.1.1 source with overlapping filters gives readings a second id

**Found.** An independent test of the second fix of [connectors-96](connectors-96-resubscription-fills-the-queue.md). Eight edits gave 12 second ids
to messages that `identity` could not recognize. It is open.

**Cause.** During the brief MQTT 5 connection, Mosquitto sends a copy of a message for each matching filter, each with its own packet id.

**Failed attempt.** A source whose filters overlap connected in 3.1.1 first, and used MQTT 5 only if a filter was idle. That caused [a loss](connectors-130-lost-session-with-overlapping-filters.md), and was undone.
The fix of connectors-96 stays, because its loss is worse than a second id.

**Test.** `MosquittoTest.staysInVersion3WithOverlappingFilters` is an expected failure.
