# disk-1: one small request over large spilled values halted two servers

**Found by** an independent test of storage under stress.

**Symptom.** A request of 15 KB named 250 spilled keys with values of 1.5 MB. The primary ran out of heap, and so did its successor.

**Cause.** A lookup read the values of 128 keys onto the heap at once, before anything was charged.

**Fix.** `readValues` passes one value at a time, and the loaded bytes count against `BatchLimit`, so the batch is divided. `Spill` had the same mistake with up to 1,024 values, and now copies one at a time.

**Test.** `SpilledStoreTest.dividesABatchBeforeItLoadsManyLargeValues`. The simulator's values are small.
