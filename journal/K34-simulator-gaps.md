# K34: the simulator neither generated nor checked several promised cases

A review of the tests found it. The generator had no pause, reprocess, `sort`, sink rejection or replacement under load, and the checker had exemptions that the guarantees lack.

## Generated now

| Case | Check |
| --- | --- |
| Pauses of emitters and junctions | Every guarantee holds after the resume. A paused emitter delivers no record of a later change in its scope. |
| `backlog reprocess` of an emitter | Each output is a result of the original or a reprocessing revision, and one of them is complete. Order is checked for records that all of them send to one sink. |
| `onReject: deadLetter` | The setting is that of the record's revision. Each rejected output has a dead letter, and no other has one. |
| `sort` | Its outputs are checked as windows of one record. Event times are in order. |
| Replacement of an ingestor while HTTP producers have requests in flight | Each reading keeps one id. |
| `backlog redirect` under a hold, without `allowReorder` | It keeps the order. |
| The copies of an `explode`, divided between two emitters of one sink | They arrive in order. |
| A data server that is cut off from all control servers | Two tasks of one emitter overlap for at most 1 s (`FenceChecker`), also after a redirect. |
| Windows and sorts whose keys arrive through several lagging ingestors, with unordered event times, edits, and repairs of a junction (`SharedKeyRun`) | Each input is in one output, with logic no older than its own. A complete window has all its inputs, and no punctual record is late. |

`WindowSimulationTest`, which has chained windows over two ingestors, now also checks that a complete window is the only part of its interval.

## Narrower exemptions

- A refused repair exempts nothing. The operator records the refusal, as the API does, and so knows the outcome.
- A delivery from a backlog that a repair has taken away may be overtaken only after that repair, and by at most 1 s.
- The order between emitters of one sink was not checked in a run with any window, or after any repair. Now only an emitter behind a window (K4), a discard and `allowReorder` are exempt.

These found [simulator-2](simulator-2-released-row-counts-as-a-copy.md), [simulator-3](simulator-3-sort-before-a-relay.md), [simulator-4](simulator-4-resume-misses-a-consumer.md) and [simulator-5](simulator-5-redirect-of-two-emitters.md).
They also showed that a resent request can store a rejected record's dead letter twice, with one id. P1 allows that, and so does the checker.

`SharedKeyRun` found [simulator-9](simulator-9-shared-keys-under-lag.md).

The simulator finds the planted bugs `redirect-behind-another-emitter`, `unfenced-emitter` and `window-through-any-partition` within 300 seeds each.

## Still missing

The API's `ReorderCheck` has only scripted tests and tests on real processes.

`RunChecker.checkPause` assumes that a task which delivers a later change's records knows of the pause. Seed 501682 fails because a replaced task need not.
Its server was cut off from the control servers, the successor prepared a change back to an earlier version, and the former task passed the barrier without a slice.
It delivered for 17 ms, 80 ms after the failover, which its [lease of 1 s](history-3-unfenced-emitter.md) permits. The checker is unchanged.
