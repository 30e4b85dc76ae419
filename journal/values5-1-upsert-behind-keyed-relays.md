# values5-1: an upsert behind two keyed relays kept an old total

**Found by** an independent test of the fix of external-2, before any release.

**Symptom.** 16 of 20 running totals stayed at 84 to 96 instead of 100.

**Cause.** That fix also compared ids behind keyed relays, on the guess that records of different keys have no order anyway. But a `state` downstream gives them one: the last arrival has the newest total.

**Fix.** Ids are compared only if no keyed relay, `window` or `sort` lies on the path.

**Test.** `PostgresUpsertTest.keepsTheLastArrivalBehindAKeyedRelay`.
