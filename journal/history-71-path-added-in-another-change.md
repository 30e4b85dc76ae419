# history-71: adding or removing the path around a `sort` in a separate change loses or repeats the held records

**Found by** an independent test of the fix of [history-62](history-62-filter-behind-a-sort-drops-held-records.md), which does not cause it. The repetition is fixed, and the loss is open.

**How it shows.** One change takes a key out of a filter behind a `sort`, and the next adds a direct path for it: the sink misses the held records. If one change
deletes the direct path and the next widens the filter, it gets them twice under different ids.

**Cause.** A held record passes later steps under the revision of its release ([state-50](state-50-sorted-record-takes-a-later-revision.md)). The filter's change has no path
around the `sort` in either graph, so nothing splits.

**Fix of the repetition.** From feature level 2, a `sort` records the destinations that have lost a path around it since its last split (`FormerBypasses`, the new field `former_bypass_hashes`).
The removal splits nothing. The next change of the selection to such a destination does, also if it adds the emitter again. So does a second emitter of a destination that joins or leaves the `sort`.

**Cost.** The planner has no clock, so that change splits once even long after the removal. A `sort` forgets the oldest of more than 1,024 destinations.

**Failed attempts at the loss.** The first change must release the records, because the second no longer has their filter. But the first is an ordinary edit of a filter behind a `sort`.
A split for every such edit was implemented in two forms. Both deliver the held records, and both were undone. With the times 1 and 5 held and 2 arriving after the edit:

- If the `sort` remembers its releases, 2 is a dead letter that cannot be replayed, although both filters select it. A sink outside the change's scope misses it too.
- If it forgets them, both sinks receive 1, 5, 2.

Without a split, the sink misses only records that the revision between the two changes drops, as it drops those that arrive then. A path that was on another route than the `sort` counts as added later.

**Tests.** `StateChangeTest.repeatsNoHeldRecordAfterAnEarlierChangeRemovedThePathAroundASort`; `WindowEffectsTest.splitsASortOnceForADestinationThatHadAPathAroundIt` and
`splitsASortThatASecondEmitterOfADestinationJoinsOrLeaves`. `StateChangeTest.sortsAnOlderRecordAfterAnEditOfAFilterBehindASort` fails with both attempts.
Expected failure: `deliversHeldRecordsWhenALaterChangeAddsThePathAroundASort`.
