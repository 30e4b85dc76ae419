# The rest of sorts7-3: a sink that joins a `sort` after a drain into a later sort or window

After such a drain, records that are older than the drained ones leave the first sort at once ([sorts10-1](sorts10-1-older-record-misses-the-drained-ones.md)). A sink that a later change connects to that sort gets them unsorted, until the key has passed the drained records. They are counted in `reorderedCount`.

**Failed attempt.** Sorting them broke the order in the later step, whose timeouts were running. That needs only one edit, so it is worse.

**Not tried.** A hold instead of the drain wherever the later step is unchanged, and a refusal of the new sink otherwise.

**Test.** `SortedOrderTest.sortsRecordsForASinkThatJoinsAfterADrainIntoALaterStep`, an expected failure.
