# operator-53: a server of 0.2.0 that took over an MQTT source gave redeliveries new ids

**Found.** An independent test of upgrades got 22 ids for 12 messages after a downgrade.

**Cause.** The packet id replaced part of each stored hash at feature level 1 too, and 0.2.0 matches only whole hashes.

**Fix.** A source that starts at level 1 stores whole hashes, and their packet ids in a marker after each run (`WholeHashFormat`).
Storing both forms of each hash would always halve the window.

**Cost.** Each submission of such a source uses at least one more of the 65,536 slots. A server of 0.2.0 applies its own rule to the
hashes, with the fault of [connectors-3](connectors-3-mqtt-repeated-values.md), as it does after a failover within that release.

**Test.** `MessageFilterTest`, which runs for both formats.
