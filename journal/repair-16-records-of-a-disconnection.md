# repair-16: the warm-up counted the records of a disconnected ingestor

An independent test of the repair commands disconnected a feed from a relay for a while. A later installation had 1,000,002 instead of 3.

Cause: Only each ingestor's first connection was known.

Fix: A period in which the ingestor did not reach the state has an empty former flow, so the warm-up skips its records ([repair-2](repair-2-warm-up-after-a-forward-fix.md)).

Test: `ReplayHistoryTest.skipsTheRecordsOfADisconnection`.

Cost: None.

Generator: `ReplayRun` edits no inputs. That gap remains.
