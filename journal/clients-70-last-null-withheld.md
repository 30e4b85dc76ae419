# clients-70: `send` withheld a last record that ended with a null

**Found by** an independent test of the fix of [clients-20](clients-20-unfinished-last-line.md), which caused it.

**How it showed.** A finished CSV file without a final line end was sent without its last record, with a warning.

**Cause.** An empty value counted as a number that is shorter than those above it.

**Fix.** The comparison was removed, since a finished file can also end with a shorter number. Such a line is sent with a warning.

**Test.** `SenderTest.sendsALastValueThatIsShorterThanTheOthers`.
