# clients-47: the option that an error advised made `send` store a log again

**Found by** an independent test of the fix of clients-6.

**How it showed.** The new `send` refused `02:00-05:00` in rows that 0.2.0 had sent. With `timeZone`, 24 rows had 36 ids.

**Cause.** The options are part of a checkpoint's content hash.

**Fix.** A checkpoint also matches after the addition of options that cannot change a value that was accepted without them: `timeZone`,
`repeatedHour`, `allowNonFinite`, and a `timeFormat` that starts with `yyyy-MM-dd HH:mmX`.

**Cost.** The log still stops until the option is added, because its times may be intervals. A changed file is hashed once more per subset of these options.

**Test.** `SenderTest.continuesWithAnOptionThatSentRowsNeedSinceAnUpgrade`.
