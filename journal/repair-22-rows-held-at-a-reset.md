# repair-22: a replay dropped the rows that a junction held at a reset

An independent test of the repair commands reset a `sort` before running totals. The replay overwrote 1,011 with 11.

Cause: The temporary store was closed before its rows were released.

Fix: They are released first, as in the live junction.

Test: `ReplayHistoryTest.releasesTheRowsOfASortBeforeItsReset`.

Cost: None.

Generator: `ReplayRun` resets state only by installations. That gap remains.
