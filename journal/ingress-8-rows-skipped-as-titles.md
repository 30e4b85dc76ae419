# ingress-8: rows without optional values were skipped as titles

**Found by** an independent test of the clients and formats.

**Symptom.** A request got 200 with 1 of its 41 rows stored.

**Cause.** A line above the header counted as a record only with three filled cells.

**Fix.** It also counts if it has every required field and either all columns and a date or number, or a time of day. A single short line below a title stays a label, as `CsvFormatTest` requires. The request is refused and names `headerLine`. A first line such as `Exported,2026-03-02 08:00` cannot be told from such a row, and is now refused too where only a key and a time are required.

**Test.** `OptionMergeTest.refusesARecordWithoutOptionalValuesAboveTheHeader`.
