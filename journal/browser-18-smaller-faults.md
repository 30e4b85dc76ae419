# browser-18: seven smaller faults of the console

**Found by** an independent test of the console.

**Cause.** Each view had left out a case: close markers, a key without a match, a guard without a drop limit, a partly blocked drain, errors that name their record, an empty revision, and a narrow screen.

**Fix.** A shared label names its range of revisions. The key filter is named, and cleared with the node. The guard's text and default are right. A drain says that not all replicas can move. Errors are grouped without their ids, and all are listed. An empty revision is asked for. A node's page fits a phone.

**Tests.** "keeps a record filter to its node, and the charts within a phone's width" in `console/test/dead-letters.test.js`. The drain's text is in `operations.test.js`. The other four have no test.

**Cost.** None.

**Why no generator reached it.** The console has only scripted tests, and none took these steps.
