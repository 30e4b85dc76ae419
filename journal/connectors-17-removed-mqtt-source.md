# connectors-17: a removed MQTT source acknowledged new messages

**Found.** A second independent test of the connectors: 40 later messages with earlier payloads were lost to the next source.

**Cause.** It acknowledged every message whose topic and bytes it had ever appended.

**Fix.** The fix of connectors-3 covers it: a match needs the packet identifier, and the first new message ends the matching.

**Cost.** None.

**Test.** `SourceWriterTest.countsOnlyItsOwnMessagesAsAppendedAfterARemoval`.
