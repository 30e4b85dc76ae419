# connectors-130: after a lost session, an MQTT 3.1.1 source with overlapping filters lost live messages

**Found by** an independent test of the attempt at [connectors-122](connectors-122-overlapping-filters-in-version-5.md), which caused it. With 5,000 retained messages, 35 and 45 of 600 new ones were lost.

**Cause.** The first connection found no session, and subscribed in 3.1.1, which filled the broker's queue.

**Fix.** The attempt was undone, so connectors-122 is open.

**Test.** Only the reproduction on real processes shows it.
