# history-13: a forward clock step expired recent receipts

Found by an independent test of recorded histories.

**Symptom.** A retry got a second id after the clock of its partition's primary, or of the control leader, had been ahead for
a few seconds.

**Cause.** Both compared a stored wall-clock time with one reading of their own clock.

**Fix.** A partition's receipts age by a `ReceiptClock`, which continues from the latest stored use in monotonic time, also
after a failover. Each control server measures the age of a deleted ingestor in monotonic time (`HolderAges`).

**Cost.** The partition's part needs feature level 2, because release 0.2.0 would compare the stored times with its clock. A
receipt takes 10 more bytes in the log. Receipts stay longer: the idle time before a failover does not count, a replaced
ingestor renews them, and a deleted ingestor's day restarts with the leader's process.

**Test.** `ReceiptTest.keepsARecentReceiptDuringAForwardClockStep`, `keepsARecentReceiptAfterAFailoverToAClockThatIsAhead`
and `DeletedIngestorTest.removesTheLogOfADeletedIngestorAfterADay`. The last one, and
`deliversEveryShareOfAProducerThatOnlyOnePartitionHasForgotten`, had used a clock step to cause an expiry, and now let the
time pass.
