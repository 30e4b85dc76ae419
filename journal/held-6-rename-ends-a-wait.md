# held-6: a rename of an ingestor ended the wait of kept windows and sorts for it

An independent test of the stateful steps found it. The meters were three hours behind their substation at the rename, and a window left with `partial: false` and a loss of 200 Wh instead of 0.

**Cause.** Only a repartitioning counted as succession. A renamed ingestor had ended at once, and the new one was no source before its first record of the key.

**Fix.** The [stored successors](held-4-repartition-ends-a-wait.md) include the renamed ingestor, or the one with the same id. Without either, they are the ingestors that the same change connects.

**Test.** `WindowSourcesTest.waitsForTheSuccessorOfAnIngestor`. The generators rename no ingestor that lags another in event time.

**Cost.** If a change swaps an ingestor for one that never sends a shared key, that key's windows wait for `idleTimeout` once.
