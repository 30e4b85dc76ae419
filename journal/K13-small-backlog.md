# K13: a log with a very small maxBacklog passed two backlogs a second

**Found by** simulator seed 10606.

**Cause.** A cursor with less than 16 KiB of progress was sent only every 500 ms, and the log counted the unsent progress as backlog.

**Fix.** A log sends its limit with its entries, and a consumer reports progress of a quarter of it at once. A lower fixed threshold would
only have moved the limit.

**Cost.** One added field.

**Test.** `SmallBacklogTest`.
