# operator-28: concurrent table uploads halted all control servers

Found by an independent test of the operator's procedures.

**Symptom.** Four uploads of 120 MiB, to four data servers, ended every control server with `OutOfMemoryError`.

**Cause.** A control server held each table that it copied in memory, about twice, and only API servers limited uploads.

**Fix.** A copy goes to its file in chunks of 1 MiB, and verification streams the file.

**Cost.** Loading a table reads its file twice.

**Test.** `TableServiceTest.writesEachChunkOfACopyBeforeItRequestsTheNext`.
