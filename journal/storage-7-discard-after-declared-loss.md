# storage-7: after a declared loss, discard --all discarded nothing

**Found by** an independent test of the fixes of storage-3 and operator-3, which caused it together.

**How it showed.** The command succeeded, and all 500 records of the backlog were delivered.

**Cause.** A declared loss raises positions above offsets. The end of the counted backlog was still derived from an offset.

**Fix.** Both places that need that end call `EntryPage.getEndPosition`.

**Cost.** None.

**Test.** `EntryPageTest`, which covers the calculation and not its callers.
