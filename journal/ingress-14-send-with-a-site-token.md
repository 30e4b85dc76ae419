# ingress-14: with a site token, `send` stored part of an invalid file

**Found by** an independent test of the clients. 101,295 of 120,000 rows were stored, the error named a record of the last request, and the corrected file could only be sent whole.

**Cause.** Only the server knew the token's binding, so the pass that checks the file could not apply it.

**Fix.** The layout has the binding. That pass checks each unsent record against it, and the error counts from the start of the input.

**Tests.** `ResendTest.storesNothingOfAFileWithARowOfAnotherSite` and `SenderTest.checksOnlyTheUnsentRecordsAgainstTheBinding`.

**Cost.** The layout has one more field.

**Why no generator reached it.** The fake ingestor of `SenderTest` had no tokens.
