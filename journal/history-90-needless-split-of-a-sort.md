# history-90: edits that move no held record split a `sort`

**Found by** an independent test of the fixes of history-62 and history-70, which caused it. Narrowed.

**How it shows.** A record within `lateness` becomes a dead letter for all sinks of the `sort`, after one of these edits:

1. The path around the `sort` is added, removed or edited, or the inputs of the merge are reordered, while a later filter reads a field that this path writes.
2. A condition after the merge is edited, and has the name of such a field in a string literal or as a JSON property.
3. A filter behind the `sort` is edited, while disjoint filters before it and on the other path divide the keys.

**Cause.** The sorted path's condition included the writes of all paths. Dependencies were taken from all words of a step's JSON. Only routes proved two paths disjoint.

**Fix.** A split needs a difference in the steps that a held record has yet to pass (`RecordSelections.createAfterRelease`). Dependencies come from expressions without their literals, unless they use `fields`.
Contradictory filters on the unchanged record prove paths disjoint (`SortFilters`, `ExpressionText`). `FormerBypasses` records an edit that makes them so, because the held records can be older.

**Open.** Case 3 remains for filters whose text does not show the contradiction, such as two different prefixes. The first fix of history-62 split there only if the other path changed too.
That silently loses the held records of overlapping paths if the filter behind the `sort` is edited first, so it was not restored.

**Cost.** Planning an edit of a junction's logic visits the nodes of its ingestors.

**Tests.** `WindowEffectsTest.keepsASortForEditsOfOnlyThePathAroundIt`, `splitsASortOnlyForAFieldThatAConditionReads` and `keepsASortWhoseInputThePathAroundItHasAlwaysDropped`; `ExpressionTextTest`.
The second case of `StateChangeTest.sortsAnOlderRecordAfterAnEditBehindASortWhoseInputTheOtherPathDrops` is the expected failure.
