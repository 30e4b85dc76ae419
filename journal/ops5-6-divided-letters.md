# ops5-6: `dead-letters replay` delivered a part of a record as the whole

An independent test of the operator's tools let a junction fail on a record of 10.5 MiB. The replay delivered it with 5 of 6 optional fields null.

**Cause.** `FailedRecords` divides such a record by field among several letters, and the replay decoded each alone.

**Fix.** Each part stores its index and the number of parts. `DividedLetters` joins them on the page of the first, also across pages and between other writers' letters.
A record with a purged or unwritten part fails, so `--purge` deletes nothing.

**Tests.** `DividedLettersTest`, and `RetainedRecordsTest.replaysARecordThatIsDividedAmongSeveralLetters`.

**Cost.** One optional field in a letter. A part's neighbouring pages are read twice.

**Letters of 0.4.0** have no mark. `UnmarkedParts` takes letters with one id, revision, writer and error and no common field for parts, and extends a page to the last of them. So a replay reads each page twice, and up to 8 pages at once around a letter of over 1 MiB.
The test is `DividedLettersTest.joinsTheUnmarkedPartsOfAFormerRelease`. Nothing stores the number of parts, so a purged one goes unnoticed, and so does one beyond the pages read. `UnmarkedLettersTest` is the expected failure.

**Why no generator reached it.** No random run replays dead letters, or has records of that size.
