# history-62: moving a key between filters behind and around a `sort` lost or repeated the held records

An independent test of recorded histories found it. One sink read a filter behind a `sort`, and the complementary filter on a path around it. After a change had moved a key to the second filter,
the sink never received its held records. In reverse, it received them twice under different ids.

A held record had passed the other path under the old revision, and passed the filter under the new one ([state-50](state-50-sorted-record-takes-a-later-revision.md)).
The fix of [history-52](history-52-sink-rewired-around-a-sort.md) saw only a destination that joins or leaves the `sort` altogether.

From feature level 2, the plan also splits a `sort` if the selection through it to a destination changes, and a path around it can carry the same records there (`WindowBypasses.canMoveHeldRecords`).

The first fix split only if the conditions' text showed that the paths share records, or if both paths changed. It missed two separate changes around a `sort` with a filter of its own.
Now the paths count as overlapping unless they take different routes of one junction (`OverlapAnalysis`). `keepWindows` does not prevent the split, because it permits mixed logic but no loss.

Cost: as for history-52, the held records leave early, and a later record that is older than a released one is a dead letter. Conditions are compared by their text, so an equivalent filter splits too,
and so does an edit behind a `sort` whose paths are divided by filters that the plan cannot prove disjoint ([history-90](history-90-needless-split-of-a-sort.md)).

Tests: `StateChangeTest.deliversEachRecordOnceWhenAKeyMovesBetweenFiltersBehindAndAroundASort` and `deliversHeldRecordsWhenTwoChangesMoveAKeyAroundAFilteredSort`;
`WindowEffectsTest.splitsASortForALaterFilterOnlyIfRecordsCanMoveToAnotherPath`, `splitsAFilteredSortWithAnotherPathDespiteKeepWindows` and `keepsASortForAFilterOfItsOwnRoute`.
