# history-11: a healthy server was quarantined in place of the one that was cut off

Found by an independent test of recorded histories.

**Symptom.** One of three data servers lost its two peers a second apart, and kept primaries that had no quorum.

**Cause.** The ends of the first broken link tie, the choice was never revised, and three servers allow one quarantine.

**Fix.** Each check also chooses from all broken links, and takes that choice if it covers more links, or as many with fewer
servers.

**Cost.** Primaries can move twice in such a fault.

**Test.** `PlacementTest.movesPrimariesOffAServerThatLosesItsPeersOneAfterTheOther`.
