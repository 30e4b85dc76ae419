# edits-4: two replicated relays that were swapped behind a sort stopped for good

An independent test of everyday edits found it: 1,600 of 2,000 readings stayed on disk, through a revert and a restart.

**Cause.** Held rows make a relay's old and new segment overlap. A reader appended an entry only after the lane's other readers had reached it.
The old reader of the second relay reads the first one's log, and the new reader of the first relay reads the second one's, so each log waited for the other.

**Fix.** A reader appends an entry at once if its record numbers continue the log and no other segment owns it (`SegmentReader.continuesLog`).
An entry then waits only for the logs upstream in its own revision, whose graph has no cycle. Nothing stored changes, so a stopped cluster continues after the upgrade.

Seed 166 of the new run showed a second cycle: the two relays forwarded a heartbeat request to each other without end. A lane now keeps such a
request until its log has committed the end of the old segment.

**Tests.** `SwappedRelayTest`, and the run `swappedStreams`; see [edits-1](edits-1-relay-before-its-sort.md) for the gap in the generator.

**Cost.** After a change, a heartbeat can wait for one commit.
