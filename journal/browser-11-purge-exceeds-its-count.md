# browser-11: the console purged more dead letters than its dialog had counted

**Found by** an independent test of the console. "Deletes 1,628" deleted 1,788.

**Cause.** The count came from the last poll, and the bound from a later request.

**Fix.** A page of dead letters has the `count` below its `end`, and the dialog opens with that one answer.

**Tests.** "purges exactly the dead letters that the dialog has counted" in `console/test/operations.test.js`.

**Cost.** A page waits for the commit of the node's newest letters.

**Why no generator reached it.** The browser tests wrote no letter while a dialog was open.
