# history-110: a path that a later change adds overtakes a kept `sort`

**Found by** an independent test of the fix of [history-100](history-100-kept-sort-is-overtaken.md), which does not cause it. It is that bug in two changes, and is open.

**Cause.** The first change has no path around the `sort`, and the second edits no sorted path. Nothing records that the held records passed an earlier selection.

**Fix.** None was attempted.

**Test.** `StateChangeTest.keepsTheOrderWhenALaterChangeAddsThePathAroundAKeptSort` is an expected failure.
