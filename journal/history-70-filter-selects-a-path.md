# history-70: a filter after the merge of a sorted and a direct path loses or repeats the held records

**Found by** an independent test of the fix of [history-62](history-62-filter-behind-a-sort-drops-held-records.md), which does not cause it. It is open.

**How it shows.** Each path sets a field to its own value, and a filter after their merge selects one. A change makes it select the other. The sink misses the
records that the `sort` holds, or in reverse gets them twice under different ids.

**Cause.** `WindowBypasses` takes a condition of every path to move no record. That is false if it reads a field that the paths write differently.

**Fix.** None was implemented. Splitting for every edit of a filter after the merge would turn later, older records into dead letters in ordinary edits.
`RecordSelections` would have to keep the writes of each path apart, and there was no time to test that.

**Test.** `StateChangeTest.deliversHeldRecordsWhenAFilterAfterTheMergeSelectsThePathAroundASort` is an expected failure.
