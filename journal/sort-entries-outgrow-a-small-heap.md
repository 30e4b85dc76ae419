# A sort with two inputs stopped for memory that 0.4.0 did not need

`StateLimitTest.aWaitingOwnerReleasesTheMemoryThatALaggingInputOfASortNeeds` found it: 7,400 of 14,000 records arrived.

**Cause.** The fix of suspects-2 stored when each source of a key had last advanced. A sort never reads that, and the few bytes took this junction past its reserve.

**Fix.** A sort does not store those times. The test is unchanged.

**Lead.** The stopped junction counted 1.9 MB as used while it held 400 records of 2,000 keys. An entry that shrinks seems to keep its capacity.
