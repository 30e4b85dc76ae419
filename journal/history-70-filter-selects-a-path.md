# history-70: a filter after the merge of a sorted and a direct path lost or repeated the held records

**Found by** an independent test of the fix of [history-62](history-62-filter-behind-a-sort-drops-held-records.md), which does not cause it.

**How it shows.** Each path sets a field to its own value, and a filter after their merge selects one. A change makes it select the other. The sink misses the
records that the `sort` holds, or in reverse gets them twice under different ids.

**Cause.** `WindowBypasses` took a condition of every path to move no record. That is false if it reads a field that the paths write differently.

**Fix.** `RecordSelections` gives the two paths different conditions if the condition depends on a field that a node on only some paths assigns or drops.
An edit of that condition, or of the assignment, then splits the `sort`. A filter on other fields still splits nothing.

**Cost.** After such an edit, a record that is older than a released one is a dead letter, also if both paths assign the same value.

**Tests.** `StateChangeTest.deliversHeldRecordsWhenAFilterAfterTheMergeSelectsThePathAroundASort`; `WindowEffectsTest.splitsASortForAFilterAfterTheMergeOnlyIfOnePathWritesItsField`
and `splitsASortWhenTheWritersOfAFilteredFieldSwapTheirPaths`.
