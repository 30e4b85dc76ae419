# clients-40: `send` skipped the records of a file that was replaced during a run

**Found by** an independent test of the clients' fixes.

**How it showed.** While a resumed run was sending, a longer export took the same path. Only its last 100 of 3,100 rows were ever sent.

**Cause.** The sent prefix was compared with its hash once, at the start. A later pass took the new file for the grown one.

**Fix.** The pass that checks the growth also hashes the sent prefix. After a mismatch the run fails, and the next one sends all of the new file.

**Cost.** The prefix is hashed once more.

**Test.** `SenderTest.sendsAllOfAFileThatIsReplacedDuringAResumedRun`.
