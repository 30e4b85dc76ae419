# ingress-13: a `timeFormat` refused hour 24

**Found by** an independent test of the clients and formats.

**Symptom.** Hour-ending labels from `2026030201` to `2026030224` got 400.

**Cause.** Patterns resolve strictly.

**Fix.** `HH` accepts 24:00 as the next midnight. `kk` keeps Java's meaning, in which 24 is the first hour of its day.

**Test.** `OptionMergeTest.readsHour24OfAPatternAsTheNextMidnight`.
