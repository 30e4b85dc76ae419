# io11-2: an edit of both `partitions` and `group` discarded an ingestor's offsets

**Found by** an independent test of the connectors.

**Symptom.** With `start: earliest` the topic was delivered again under new ids, and with `latest` unread messages were skipped. Each edit alone kept the offsets.

**Cause.** Another partition count gives the ingestor new logs, and offsets were copied only to a source with the same subscription. An edit of the subscription also cancelled a copy that was still pending.

**Fix.** An ingestor with a new subscription is also the successor of its parent's source, and of each source that it or its parent was waiting for (`RevisionEditor.inheritProgress`). The old subscription finishes at its broker as before.

**Test.** `RemovedSourceTest.keepsTheIdentitiesThroughAnEditOfPartitionsAndClientId`.

**Cost.** The new source reads nothing until it has that copy, as after any edit of `partitions`.
