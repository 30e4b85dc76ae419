# connectors-21: small JSON messages for a wide schema halted a server

**Found.** A second independent test of the connectors, with 1,000 optional fields and 230 rows per message.

**Cause.** A small message was charged as one row, so a submission of nominally 1 MiB held about 250 MB.

**Fix.** It is charged one row for each opening brace.

**Cost.** One more pass over each small message.

**Test.** `SourceWriterTest.chargesEveryRowOfASmallMessage`.
