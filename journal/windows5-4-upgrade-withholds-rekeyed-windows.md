# windows5-4: after the upgrade, windows behind a keyed relay waited for replaced partitions

An independent test of the fixes of windows found it. 0.4.0 edited `partitions` from 2 to 4, and after the upgrade 1 of 6 windows arrived.

**Cause.** A barrier of 0.4.0 stores no `SourceChange`, and the fallback knew only the former keys of the junction's direct inputs.

**Fix.** The junction's slice also lists the former keys of the ingestors behind its keyed relays, each with the current one as its successor.

**Test.** `RekeyedRepartitioningTest`, and the original case on real processes of both releases. The simulator cannot run 0.4.0.

**Cost.** The former count is not stored, so a key waits until every new partition has sent it, or for `idleTimeout`.
