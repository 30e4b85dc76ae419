# connectors-122: an edit of an MQTT 3.1.1 source with overlapping filters gave readings a second id

**Found.** An independent test of the second fix of [connectors-96](connectors-96-resubscription-fills-the-queue.md). Eight edits gave 12 second ids
to messages that `identity` could not recognize.

**Cause.** During the brief MQTT 5 connection, Mosquitto sends a copy of a message for each matching filter, each with its own packet id.

**Fix.** A source whose filters overlap and are all granted connects in 3.1.1 first. It uses MQTT 5 only if no message confirms a filter within 2 s.

**Cost.** One more connection and commit in that case. If the broker has lost the session, such a source subscribes in 3.1.1, with the retained messages.

**Test.** `MosquittoTest.staysInVersion3WhileOverlappingFiltersGetMessages`.

**Open.** A new or idle filter still causes that connection (`staysInVersion3WhileAnOverlappingFilterIsIdle`). Subscribing in 3.1.1 instead would
bring back the losses of connectors-96, which are worse.
