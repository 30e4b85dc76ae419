# history-100: with `keepWindows`, an edit before a `sort` reordered a key

**Found by** an independent test of the fix of history-90, which caused it. Filters behind and around a `sort` read a field that an earlier step sets. After an edit of that step, later records overtook the held ones.

**Cause.** A split needed a difference in the steps behind the `sort`.

**Fix.** If the `sort` is in scope and has a path around it, any difference in the sorted path's selection splits again.

**Cost.** `keepWindows` does not keep those records.

**Test.** `WindowEffectsTest.splitsAKeptSortIfAnEditBeforeItMovesAKeyAroundIt`.
