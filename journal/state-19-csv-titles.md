# state-19: ordinary CSV titles were refused, and reordered records still skipped (state-20)

**Found by** an independent test of the fix of [clients-2](clients-2-records-as-titles.md), which caused the first.

**How it showed.** With only a key and a time required, `Redwater Grid, January 2026` counted as a record. Rows of a time, a meter and one number,
in another order than the header's, did not.

**Cause.** A label and a date fitted the required fields, and cells were tested only by position.

**Fix.** A row needs three filled cells to count by its required fields, unless the header is narrower. A date with a time of day and a number
count in any cells.

**Cost.** Above a wider header, a line of only a key and a time is still taken for a title.

**Tests.** `CsvFormatTest.skipsALabelWithADateIfOnlyTheKeyAndTimeAreRequired` and `namesTheLineColumnAndOption`.
