# J20: after a restore, an MQTT source kept the original's later subscriptions

**Found by** the first test of MQTT after a restore, which a review of the documented limits had asked for.

**Symptom.** The original had edited `topics` after the cut. With `resubscribe: false`, the restored source got nothing from its own topic. By the code, it appended the messages of the other topic with either setting.

**Cause.** The source trusted its stored filters to describe the broker's session, which the restore does not set back.

**Fix.** The source stores the restore epoch in which its filters were granted. In another epoch it treats the session as one that an earlier client has left: it subscribes again, and skips the messages of other filters.

**Test.** `MqttRestoreTest`, which also shows that `identity` makes repeated readings exact without `deduplicate`.

**Cost.** One more subscription after a restore.

**What remains.** The broker does not keep what the original has acknowledged, so publishers must send again. A sink that got the original's outputs after the cut must be reconciled as the manual says: the restored cluster does not know them.

**Why no generator reached it.** The simulated source has no session.
