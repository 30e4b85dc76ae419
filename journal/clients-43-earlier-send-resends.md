# clients-43: 0.2.0's `send` stored a file again that the new one had sent first

**Found by** an independent test of the clients' fixes.

**How it showed.** After going back a release, every row had two ids.

**Cause.** The file that 0.2.0 refuses was written only in place of an existing checkpoint.

**Fix.** It is always written.

**Cost.** One more small file per sent file.

**Test.** `SenderTest.leavesAFileThatTheEarlierReleaseRefusesAfterAFirstSend`.
