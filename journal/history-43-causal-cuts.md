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
and every 30 s when idle. `IdleIngestorsTest` went from under 28 to 54 messages for each ingestor. Cuts are not stored, so a new primary completes no window
until it has read the backlog that it found. Outputs still wait for the difference between the clocks, because a due time does not name its partition.
