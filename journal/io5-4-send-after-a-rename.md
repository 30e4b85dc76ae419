# io5-4: after a rename of its ingestor, `send` stored a file again

**Found by** an independent test of the clients. 600,000 rows got 684,329 ids.

**Cause.** A checkpoint was named after the ingestor's id, and the layout had no former ids.

**Fix.** A checkpoint passes on as receipts do: to the next ingestor of its name, and to the new name. A rename starts a new period of both ids (`LineageTable`), and the layout lists the periods that an ingestor continues. Each period has its own checkpoint, which starts as a copy, as each restore has (restore5-1). A list of former ids would have continued from a stale checkpoint after a revert, and from the progress of another ingestor that took the old name.

**Tests.** `ResendTest.continuesAFileAfterARenameOfItsIngestor` and `SenderTest.resumesAfterARename`.

**Cost.** The control state keeps up to 64 periods for each id that a rename has involved. The layout has one more field. Renames before this fix are not recorded.

**Why no generator reached it.** `send` does not run in the simulator. `SenderTest.continuesAfterRandomRestores` now draws renames too.
