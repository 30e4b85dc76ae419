# ops11-4: a replay overwrote an InfluxDB correction that arrived among its own corrections

An independent test of the operator's tools corrected 60 points while a replay with `--before-revision` delivered their earlier corrections. 58 ended with the older value, with `exact: true`.

Cause: The replay read the log's new entries only once, so a live correction that was accepted later could precede a replayed one.

Fix: It reads to the end of the log again after each round in which it delivered an output, once the sink has acknowledged that round.

Test: `ReplayOutputsTest.keepsAnInfluxCorrectionThatArrivesAmongTheReplayedOnes`.

Cost: A replay does not end while corrections of its points arrive faster than `--rate` delivers them.
