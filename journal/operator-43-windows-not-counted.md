# operator-43: "Discard 0 record(s)?" dropped 100 windows

An independent test let `idleTimeout` emit windows to a dead sink, and discarded the backlog. Cursors count the ingestor's record
numbers, and an entry of windows has none.

A cursor's status now has its offsets, and `WindowCounter` reads that range of a junction's or relay's log and adds the rows of such
entries. A count in each mark would need no reads, but marks are part of the fixed layout of entries.

Cost: `GET /backlog` reads up to 16 MiB of each such log. Beyond that, a count with windows is a lower bound, and says so.

Test: `ConfirmedCommandTest.countsTheWindowsThatATimeoutHasEmitted`.
