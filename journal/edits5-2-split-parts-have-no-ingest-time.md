# edits5-2, core6-1: split windows behind a keyed relay were late, or dead letters, in the next step

**Found by** independent tests of live edits and of the core.

**Symptom.** After a filter edit, a later `sort` failed the parts as future records, and a later `window` sent them to `late`.

**Cause.** A part got the time of the junction's input stream. That of a keyed relay is 0 at first, and later that of its slowest input, so the part's event time was more than `maxClockSkew` ahead.

**Fix.** A part has at least the ingest time of the latest record of its key.

**Test.** `SortedOrderTest.acceptsTheSplitWindowsBehindAPausedInputOfAKeyedRelay`. `acceptsTheSplitWindowsOfAStreamWhoseTimeHasNotStarted` also passes without the fix.

**Why no generator reached it.** Simulated event times start at 0, so none is ahead of an ingest time of 0.
