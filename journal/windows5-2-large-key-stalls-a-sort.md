# windows5-2: a `sort` processed a few records a second once one key held 4 MiB

An independent test of the fixes of windows found it with 60,000 samples of one sensor. The fix of held-2 had raised a key's limit from 4,096 records to 8 MiB.

**Cause.** A batch that writes more than 4 MiB is divided. One key's entry exceeded that alone, so each record became a batch that rewrote the whole entry.

**Fix.** Above 4,096 records, the limit is 2 MiB. Fewer records may still have 8 MiB, as before.

**Test.** `KeyLimitTest.keepsTheEntryOfALargeKeyBelowTheLimitOfABatch`. The test of the former limit now sorts 12,000 records instead of 30,000.

**Cost.** A key is drained, and its later records are reordered, from about 15,000 small records.

**Large records.** Their fields are stored beside the entry, but each batch was charged for all of them, and so was divided at the limit of 8 MiB. It is now charged only for those that it emits.
Test: `KeyLimitTest.processesWholeBatchesAtTheSizeLimitOfLargeRecords`.

**Several large keys.** Four interleaved keys at the limit exceeded a batch again. Runs of 128 held records are now stored as pages beside the entry (`RecordPages`), and are read only when one of them becomes due, leaves, or gets a record in between.
Tests: `KeyLimitTest.rewritesASmallPartOfEachOfManyLargeKeys` and `sortsTheRecordsOfPagesStably`. It costs a flag in the stored entry. Records that are due but wait for a lagging source stay in the entry, so the limit of a key stays too.
No generator holds hundreds of records for one key.
