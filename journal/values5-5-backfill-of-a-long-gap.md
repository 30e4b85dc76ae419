# values5-5: a backfill into a long gap missed its windows

**Found by** an independent test of the fix of held-8, before any release.

**Symptom.** After a gap of 11,520 intervals and a read within it, the days had 4,322 Wh of 11,521.

**Cause.** A gap above 10,000 intervals has no rows, so it did not extend the retention of windows.

**Fix.** For rows with `intervalStart`, the distance to the previous record counts too.

**Test.** `CorrectionsTest.keepsTheWindowsOfAGapThatHadNoOutput`.
