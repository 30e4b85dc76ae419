# edits-3: a `sort` inserted behind a keyed relay withheld all windows for `idleTimeout`

An independent test of random edits found it. None of 7,000 readings in finished windows arrived in 30 s.

**Cause.** The window's sources had been the ingestor's partitions, and were now the sort's. The old ones never advanced, and had not ended, because the ingestor was still upstream.

**Fix.** The [successors](held-4-repartition-ends-a-wait.md) of a rerouted source are the sources that gain its ingestors. When the sort is removed again, the key collects its partitions for 3 s, as a new one does.

**Test.** `WindowSourcesTest.followsItsSourcesThroughTheInsertionAndRemovalOfASort`. The simulator's checkers accept a window that `idleTimeout` releases.

**Cost.** A source with several successors, of which one never sends the key, still delays it once by `idleTimeout`.
