# held-8: the billing example overbilled after a backfill

**Found by** an independent test of the stateful steps.

**Symptom.** After six days offline and a backfill of the last three, the daily table had 4,800 Wh for 3,840.

**Cause.** A late read corrects its whole gap, which can start long before `correctFor`. The window had dropped those days, so their negative changes left as late rows, and the positive ones counted.

**Fix.** A `resample` can correct a gap only while the read that ended it is within `correctFor`, and all rows of the gap came from that one record. So `RetainedWindows` adds the longest span of event time that one record's rows have covered to the key's retention. This needs no edit of a stored graph.

**Test.** `CorrectionsTest.keepsTheWindowsOfAGapForAsLongAsAResampleCorrectsIt`. The simulator's window had a `correctFor` six times that of its `resample`.

**Cost.** About 30 bytes for each key, and a key that has had a gap keeps that much more history, within the 4 MiB. A row of an `explode` can now correct a window where it was late.

**Rejected.** Refusing a window whose `correctFor` is below 10,000 intervals plus that of the `resample`, or raising it in the planner. The first breaks the documented graph, and both keep 105 days of windows for every key.

**Not covered.** Behind a keyed relay, other meters advance the watermark during the gap, so even its first versions are late unless the window's `correctFor` covers the gap.
