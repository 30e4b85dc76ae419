# clients-22: NUL bytes before a CSV row became part of its key

**Found by** an independent test of the formats.

**How it showed.** After a logger's power loss, the next reading had a key that began with 14 NUL bytes.

**Cause.** NUL is valid UTF-8.

**Fix.** NUL bytes before or inside an unquoted first cell are an error, also at the start of a file and before a stored measurement of line protocol.
Skipping them would be a guess, since they may have replaced the start of the row. CSV output quotes strings with NUL.

**Cost.** A first value that really has such bytes needs quotes.

**Test.** `AmbiguousInputTest.namesTheCause`.
