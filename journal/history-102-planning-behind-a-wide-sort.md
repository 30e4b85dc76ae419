# history-102: redirecting an emitter behind a `sort` of 350 ingestors took 6 s

**Found by** an independent test of the fix of history-91, which had doubled the work.

**Cause.** The paths of each ingestor were derived from the definitions of all of them.

**Fix.** `WindowBypasses` reads only the nodes that the ingestor reaches. It costs nothing.

**Test.** `WindowEffectsTest.parsesNoOtherIngestorForAnEditBehindASort`, whose plan allocates 96 MB instead of 482 MB.
