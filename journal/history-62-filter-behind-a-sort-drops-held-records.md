# history-62: moving a key between filters behind and around a `sort` lost or repeated the held records

An independent test of recorded histories found it. One sink read a filter behind a `sort`, and the complementary filter on a path around it. After a change had moved a key to the second filter,
the sink never received its held records. In reverse, it received them twice under different ids.

A held record had passed the other path under the old revision, and passed the filter under the new one ([state-50](state-50-sorted-record-takes-a-later-revision.md)).
The fix of [history-52](history-52-sink-rewired-around-a-sort.md) saw only a destination that joins or leaves the `sort` altogether.

From feature level 2, the plan also splits a `sort` if the selection through it to a destination changes, and a path around it to that destination either changes too or takes only records that the `sort` also receives (`WindowBypasses.canMoveHeldRecords`).
An edit of a filter after the paths merge, or of a `sort` without such a path, splits nothing.

Cost: as for history-52, the held records leave early, and a later record that is older than a released one is a dead letter. Conditions are compared by their text, so an equivalent filter splits too.

What remains: two separate changes, one for each path, if the `sort` has a selection that the other path lacks. The text of the conditions does not tell that graph from one with disjoint paths,
where a split would make dead letters for an ordinary edit. No fix of that case was attempted.

Tests: `StateChangeTest.deliversEachRecordOnceWhenAKeyMovesBetweenFiltersBehindAndAroundASort`, `WindowEffectsTest.splitsASortForALaterFilterOnlyIfRecordsCanMoveToAnotherPath` and `keepsASortForAFilterOfItsOwnRoute`.
Expected failure: `StateChangeTest.deliversHeldRecordsWhenTwoChangesMoveAKeyAroundAFilteredSort`.
