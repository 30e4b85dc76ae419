# external-13: adding `keyField` could not repair the letters that its absence had caused

**Found by** an independent test of the connectors.

**Symptom.** 20 of 20 letters failed with "the message has no key".

**Cause.** Keys were discarded without `keyField`.

**Fix.** Keys are always kept, and count towards a poll's size limit.

**Test.** `TopicIdObserverTest.keepsKeysUpToTheSizeLimitOfAPoll`.

**Cost.** One copy of each key.

**Why no generator reached it.** No test added `keyField` before a replay.
