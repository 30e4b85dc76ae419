# state-8: evicting large `deduplicate` keys halted two servers

An independent test of the junction steps found it. 2,000 keys of 64 KiB expired together, and the log refused the entry
with their deletions, because an eviction step was bounded by its number of keys alone.

One delta now deletes at most 2 MiB more than it writes, and the scan resumes where it stopped. The bound is in
`StateTable.evictEntries`, so it also covers the evictions that batches and sweeps run. It changes no output.

Test: `DeltaSizeTest.evictsLargeKeysInBoundedSteps`.

**Cost.** A large eviction takes several entries.
