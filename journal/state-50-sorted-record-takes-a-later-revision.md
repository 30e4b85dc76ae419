# state-50: a sorted record passes the steps of a later revision

A review of the documented exceptions found it. P5 makes a window a new record of the revision that emits it, but `sort` treats its held records alike.
After a change downstream only, they pass the new steps. The later revision explains the whole output, but it is not that of the receipt.

It is open, because each alternative breaks something else. Let the `sort` hold a record with the time 5 at the change, and then receive one of that key with the time 2.
If 5 leaves first, the sink is unsorted, or 2 becomes a dead letter. If 2 leaves first and 5 keeps its revision, the key's revision decreases, against P2, and old logic follows new logic at the sink.

[history-71](history-71-path-added-in-another-change.md) has the results of the first alternative, for edits of filters.

Expected failure: `StateChangeTest.deliversASortedRecordUnderItsOwnRevision`.
