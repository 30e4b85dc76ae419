# connectors-80: one held-back MQTT source stopped every MQTT connection of its server

**Found.** A thread dump during the work on connectors-14 had one I/O thread for 150 sources.

**Cause.** A source with a full queue blocks its link's I/O thread. The client library keeps one event loop per executor object, and
each link passed the same lambda, which captured nothing.

**Fix.** Each link has an executor of its own. That costs one thread and one selector per connection.

**Test.** `MosquittoTest.publishesWhileASourceOfTheSameProcessIsHeldBack`.
