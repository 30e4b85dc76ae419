# suspects-1: a window was complete without the rows of a newly connected window

An independent test of suspected faults found it. An hourly window gained a second input of quarter hours, and had 4 of 1,104 Wh with `partial: false`.

**Cause.** An input does not count for entries from before its connection. An entry in a window's stream has the time that its inputs had before, which can be a heartbeat interval old.
So the first rows after the change looked like a backlog, and completed the hour as if there were one input.

**Fix.** The connection is compared with the ingest time of the entry's rows.

**Test.** `WindowSourcesTest.waitsForTheRowsOfANewlyConnectedWindow`. The generators send so often that a stream's time is never old.

**Cost.** None. A row that the new input holds for an interval which had left before the change is still late.
