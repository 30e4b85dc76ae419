# replay5-13: with `tags`, dropping a former key merged points

In an independent test of the fixes of replays, a change dropped the key from before a keyed relay, and 20 readings became one InfluxDB series and timestamp.

Cause: `PointTags` took any earlier `tags` as the decision about that key.

Fix: The change after which no field holds that key is refused, unless it edits `tags` or `valueFields`.

Test: `EmitterDeclarationsTest.requiresADecisionIfAnEmitterWithTagsLosesTheKeyFromBeforeARelay`.

Cost: An intended drop needs that edit.

Generator: The tests of this check had no earlier `tags`.
