# sorts7-3: a sink that joined a `sort` after a drain got unsorted records

**Found by** an independent test of the holds and drains of sorts.

**Symptom.** An edit drained a sort that only a window read, which needs no option. An emitter that the next change added got minutes 4, 3, 6, which were all within `lateness` of the drained records.

**Cause.** A record that was older than its key's drained ones left at once, also for destinations that had never had those.

**Fix.** A change's drain has its own time in the key's entry (`KeyWindows.barrierUntilNanos`). Older records are sorted as usual, and still counted. `maxHoldTime` and the limit of a key release them at once, as before. A sink that joins in the draining change itself no longer needs `allowReorder`.

**Test.** `SortedOrderTest.sortsRecordsForASinkThatJoinsAtOrAfterADrain` and `SortTest.sortsAndCountsTheRecordsThatAreLateOnlyThroughADrain`.

**Cost.** Such a record waits like any other, and a drained key stores 8 more bytes until its watermark has passed. A replay across a drain of an earlier release sorts the records that were then released at once, so state behind the sort can see them in another order.

**Why no generator reached it.** It needs a drain that only windows observe, a new sink, and two older records in reverse order, all within `lateness`.
