# clients-37: after an upgrade, `send` refused a log whose title it had accepted

**Found by** an independent test of the fix of clients-2.

**How it showed.** The error advised `headerLine`, and since options identify the content, that stored the whole file again.

**Cause.** The stricter title check also ran on the part of the file that an earlier run had checked.

**Fix.** If a checkpoint matches and its extent fails the title check, `send` keeps that header and warns. The implied header line is not part of the
content hash.

**Cost.** A continued CSV file's first record is decoded once more.

**Test.** `SenderTest.continuesBelowATitleThatAnEarlierReleaseAccepted`.
