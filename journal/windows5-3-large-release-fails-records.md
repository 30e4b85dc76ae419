# windows5-3: a large release of a `sort` turned valid records into dead letters

An independent test of the fixes of windows found it: a `set` after the `sort` added 600 bytes to each of 40,000 records of one key, and 9,998 failed.

**Cause.** One call releases all records of a key, and a junction limits the output of that call to 20 MiB. The fix of held-2 had raised their number from 4,096 to about 75,000.

**Fix.** A [lower limit](windows5-2-large-key-stalls-a-sort.md) left 1 KiB for each output, which was not enough. In a call that cannot be divided, each record now passes the later steps alone.
Once the output has 16 MiB, the remaining records return to the front of their key's entry (`ReleasedRecords`), and leave in the next calls. There they still count as held, for barriers and for windows downstream.

**Tests.** `KeyLimitTest.releasesALargeKeyInSeveralCalls` and `LargeReleaseTest`. No generator's key has more than a few hundred records.

**Cost.** Such a call evaluates one record at a time, and rewrites the remaining ones.
