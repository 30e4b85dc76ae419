# ops12-2: stored requests got 410 after a second restore

**Found by** an independent test of restores. It was a regression of [the answer 410](ops5-5-overtaken-requests-after-a-restore.md).

**Symptom.** A producer whose sequences are times repeated requests that the second backup had. It got 410, sent them under a new id, and doubled 48 of 110 readings.

**Cause.** The marker of a dropped range had no end, so that of the first restore covered every later sequence.

**Fix.** A marker counts only if its record number is in the band of the latest restore.

**Test.** `ResendTest.refusesAStoredRequestAsADuplicateAfterASecondRestore`.

**Cost.** A request from a range that was dropped after the first restore gets 409 if it is first repeated after the second.
