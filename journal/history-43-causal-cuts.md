# history-43: windows complete by causal cuts

**Problem.** Two fixes had [estimated clock offsets](history-43-clock-lead-hides-lag.md). A lagging record still became late if the offset was below
the tolerance, or had ended before the task first read it. A new test lost 4 of 9 sorted records, directly and behind a keyed relay.

**Rule.** A time *t* is confirmed when every partition has committed *t*, each has then been asked for its head, and the lanes have passed those heads.
A record that was acknowledged before the record that made a window due is then in the window. No two clocks are compared.

| Option | Verdict |
| --- | --- |
| A lower tolerance | The round trip remains. |
| Clock steps in the partition's log | A step across a restart is invisible, and small offsets remain. |
| Hybrid logical clocks | A client that writes to two ingestors carries no clock between them. |
| Cuts | Chosen. The stream of a window or a keyed relay answers with the latest head upstream (`UpstreamHeads`). |

**Wrong guesses.** The first version confirmed only the other ingestors, so a lagging partition with a fast clock completed windows with its own first record.
The relay counted a row as read when it was sent, and not when it was committed.

**Cost.** A cut is six messages for each partition, because a deposed primary must not answer. It is taken once a second, after each round of heartbeats,
and every 30 s when idle. `IdleIngestorsTest` went from under 28 to 54 messages for each ingestor. Outputs still wait for the difference between the clocks, because a due
time does not name its partition. Each keyed relay adds that difference, because its stream passes a cut only at the time of the fastest clock.

## Consequences that were only reasoned about at first

`CausalCutTest` showed each of these, and `StoredFormatTest` the last.

| Fault | Fix | Rejected |
| --- | --- | --- |
| A relay gained an ingestor whose clock was behind the relay's time. That ingestor's record completed a window at once, and a lagging record became late. | A row is later than the entry that has it. The barrier (`gainsIngestor`) discards the cuts of every relay and window downstream. | Lowering the floors when the relay's floor drops: a task can miss the drop, and a node further downstream never sees it. |
| A new primary completed no window until it had read its backlog, so the backlog's windows left under a later revision. | `CutWriter` stores one cut a second of each lane that lags. A relay appends its time before a barrier. | Comparing clocks in a backlog without cuts: that was the bug. |
| An idle relay's barrier had the relay's old time. A window behind it was marked complete although a route edit had sent its first records elsewhere. | The change counts from its commit at the earliest. | A cut for each barrier would add its round trips to the stall. |
| The backlog of 0.3.0 has no cuts. | Up to its last converted barrier, windows compare estimated clocks, as that release did. | |

After a connection inside a backlog, the rest of that backlog has no valid cut, and its windows complete at its end.
