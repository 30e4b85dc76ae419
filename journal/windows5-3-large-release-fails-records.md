# windows5-3: a large release of a `sort` turned valid records into dead letters

An independent test of the fixes of windows found it: a `set` after the `sort` added 600 bytes to each of 40,000 records of one key, and 9,998 failed.

**Cause.** One call releases all records of a key, and a junction limits the output of that call to 20 MiB. The fix of held-2 had raised their number from 4,096 to about 75,000.

**Fix.** The [lower limit](windows5-2-large-key-stalls-a-sort.md) leaves more than 1 KiB for each output.

**Test.** `KeyLimitTest.releasesALargeKeyThroughAStepThatEnlargesItsRecords`.

**Open.** Larger outputs of a full key still become dead letters; 0.4.0 allowed 5 KiB. A key must be released in several calls. Until then, put such steps in the next junction.
