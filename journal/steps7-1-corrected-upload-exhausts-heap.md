# steps7-1: an upload of corrected reads exhausted the heap

An independent test of the fix of values5-2 found it before any release. With a `sort` or `window` after the `resample` in one junction, 3,000 corrected reads stopped the server at each start.

**Cause.** That fix ran the later steps once for each repeated interval. Each run wrote the key's whole entry, and had its own limit on written bytes.

**Fix.** `UndeliveredChanges` is the first step of the later stage's ordinary attempts. A batch without a failure runs once, under one limit.

**Test.** `CorrectionsTest.writesALaterSortOnceForABatchOfCorrections`. No generator corrects thousands of reads in one batch.

**Cost.** None.
