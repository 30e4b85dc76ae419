# operator-34: each replay of a dead letter made a new point

An independent test replayed letters without an event time twice to an emitter in line protocol, and got two points for each. A
letter did not store its ingest time, so the replay used the clock. Letters now store it, as an added field.

Test: `RepairTest.replaysDeadLettersWithTheirIngestTime`.

**Cost.** One more field in each dead letter.
