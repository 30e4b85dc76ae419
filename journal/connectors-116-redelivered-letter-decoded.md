# connectors-116: the change that corrected a schema gave undecodable MQTT messages a second id

**Found.** An independent test of the connectors. The last 6 to 12 dead letters before the change reached the sink both live and in their replay.

**Cause.** The redelivery of a dead letter was decoded again, which dates from before such letters could be replayed.

**Fix.** `MessageFilter` drops it like any redelivery.

**Cost.** Such a message reaches the sink only through `dead-letters replay`, like the letters before it.

**Test.** `SourceWriterTest.dropsARedeliveredDeadLetterThatTheCurrentSchemaWouldAccept`.
