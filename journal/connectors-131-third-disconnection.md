# connectors-131: each edit of an MQTT 3.1.1 source with an idle overlapping filter disconnected three times

**Found by** the same test as [connectors-130](connectors-130-lost-session-with-overlapping-filters.md). Each disconnection loses the QoS 0 messages of its duration.

**Cause and fix.** The attempt at connectors-122 added the third one, and was undone. The second is a cost of the fix of connectors-96: with a link delay of 10 ms, ten edits lost 722 instead of 342 of about 15,000 messages.
QoS 1 loses none, and no test covers QoS 0.
