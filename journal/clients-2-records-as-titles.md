# clients-2: CSV records above the header were dropped as titles

**Found by** an independent test of the formats.

**How it showed.** A log whose header gained a column after the first day lost that day's 48 records, with status 200. So did sparse records, and
those with another delimiter.

**Cause.** A skipped line counted as a record only if it had the header's delimiter and column count, and was more than half filled.

**Fix.** `CsvTitleCheck` tries every delimiter. It also refuses a line whose cells fit the columns' types, one below an earlier header, and two
adjacent lines of one width with several numbers each. A label with one value, or with a period of two dates, is still a title.

**Cost.** Export details that look like a table need the option `headerLine`, which the error names.

**Tests.** `CsvFormatTest.namesTheLineColumnAndOption` and `skipsExportDetailsAboveTheHeader`.
