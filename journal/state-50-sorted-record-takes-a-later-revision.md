# state-50: a sorted record passes the steps of a later revision

A review of the documented exceptions found it. P5 makes a window a new record of the revision that emits it, but `sort` treats its held records alike.
After a change downstream only, they pass the new steps. The later revision explains the whole output, but it is not that of the receipt.

It is open, and no fix was tried. Releasing the records at the barrier would break the order at a sink that continues. Keeping their revision needs what the remainder of K30 needs.

Expected failure: `StateChangeTest.deliversASortedRecordUnderItsOwnRevision`.
