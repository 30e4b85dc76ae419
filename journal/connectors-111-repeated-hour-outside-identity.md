# connectors-111: an equal reading of the repeated hour was dropped unless `identity` had the time

**Found.** An independent test of the connectors, with `identity: [meter]` and `repeatedHour`. Four hourly readings of equal value gave three records.

**Cause.** `IdentityHasher` looked for the repeated hour only in the identity's fields.

**Fix.** A row with that hour in another field gets a random content hash. It passes, and still replaces the latest reading of its identity.

**Cost.** A publisher's retry of such a reading gets a new id, as it does if `identity` has the time.

**Test.** `IdentityHasherTest.distinguishesEqualReadingsOfTheRepeatedHourIfTheIdentityLacksTheTime`.
