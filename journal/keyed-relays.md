# Keyed relays

**Problem.** Nothing could be summed per feeder. The only route, an HTTP emitter into another ingestor, counted 120,979 of 120,000
readings after two restarts, and gave each reading a new id and revision.

| Option | Why not |
| --- | --- |
| The relay starts new streams, like an ingestor | Each of its logs would have to align the barriers of all source partitions, or store a revision and an id for each row. The first lets one partition stall the others, and the second changes every step that relies on an entry having one revision. |
| The source's primary divides each entry and sends each relay partition its rows | It moves each row once, but the key is computed by stateless junctions that run at the consumer. It needs a second kind of subscription and an evaluation at the publisher. Not built. |
| Each relay partition reads the whole input and keeps its own keys, in the stream of the source's partition | Chosen. Positions, ids, revisions, barriers and cursors pass unchanged, and a consumer merges the relay's logs as it merges a diamond. |

The choice has a cost that grows with the relay's partition count: the input is read and evaluated once on each of its servers, and
every log has a header for every entry of the source. State, windows and the rows written are divided. None of the options was timed.

**Two keys.** Replacing the key would have made a sink with several connections order by feeder, and reorder a meter that moves to
another one. So records carry their first key too, usually as the index of a field, and the emitter restores it.

**Windows.** Treating each partition as another ingestor was not enough.

- One request's shares get ingest times a few milliseconds apart. With historical times, the first share passed every window, and a
  partition that had not yet sent the key was not awaited. Waiting for such a partition until `idleTimeout` would delay every feeder
  whose meters miss a partition, so the wait is 5 s after any partition starts to send the key.
- The partition of the latest record emitted a key's windows, so consecutive windows took different lanes to the sink. Each key now has
  one home partition.
- A meter whose clock is far behind never passes a window, and held its feeder for ever. A limit on the wait did not help at first:
  the meter's own windows were always the oldest, and each new one started a new wait. A new window now inherits the due time of the next.
- A window that has waited is emitted at a later ingest time than the progress that completed it. A second window that combines it with
  other keys or inputs would take that progress as proof. Reading the partitions in the order of ingest time would bound the error
  only for live data, so the planner refuses such graphs.

**The benchmark's reference** runs in the source processes, so it cannot sum a feeder that spans them. Its feeder is the site, whose
meters are in every partition. Timing decides the ids and revisions of those windows, so only their content is compared.
