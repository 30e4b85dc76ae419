# Failing seeds of release 0.4.0 (seeds-1)

They were resolved later: see seeds-1a to seeds-1d.

Seeds shift between commits, so each reproduces only at its own. No checker was changed for these three.

| Commit, run, seed | Check | Finding |
| --- | --- | --- |
| `0118ca51`, `streams`, 5272112, and `50c5e9dc`, `rollingStreams`, 5421129 | A sorted record follows a newer one | A trace of `ReaderOrder` shows the wait of 1 s expire at a change that only pins an ingestor. The manual allows the reordering at a change that can move keys, and a pin moves none. Its segment probably inherits the predecessors of an earlier change; that was not traced. |
| `0118ca51`, `shards`, 5240036 | Two emitters of one sink deliver one id with different content | One was reprocessed after an edit that routes exploded copies differently. The manual lets a reprocess set that promise aside, and the checker does so only within one emitter. |

## Resolved: the checker was wrong

| Commit, run, seed | Check | Finding |
| --- | --- | --- |
| `7b2dcad1`, `shards`, 5100084 | A sorted record of revision 10 reaches the new sink after a reprocess from revision 11 | Change 11 connected another ingestor, so it opened a range and left this ingestor at revision 10. The range of revision 10 had retired 2 s before the reprocess. A sorted record belongs to the range in which it reached the `sort`. `ReprocessChecker` now allows that until the next barrier of the record's own ingestor. |
| `0118ca51`, `sharedKeys`, 5190178 | A complete window behind another takes its id from the higher of two partitions | `idleTimeout` had split an upstream window: 5 records for 4 intervals. The id is that of the first part, as documented. `SharedKeyChecker` expected that only in a partial window, and now also where `recordCount` proves a split. |

## Not traced

| Commit, run, seed | Check |
| --- | --- |
| `50c5e9dc`, `streams`, 5542755 | A sorted record follows a newer one. Its history was not read. |
| `5e22330a`, `rollingStreams`, 9100069 | A sorted record follows a newer one, after a change removes a junction behind three parallel sorts and one of the sink's two emitters. The sink has paths through and around each sort, so `allowReorder` has set P8 aside. The checker also requires a drain or a move of keys. It was not changed. |
| `5e22330a`, `replays`, 9100024 and 9100035 | A replay through a window and a state is refused, because no log stores whether a window left before an edit. [The manual](../docs/replay.md#exact-replays) allows that refusal if only some idle windows had left, or a failover has lost the window's report. Neither was confirmed, and the checker, which allows no such refusal, was not changed. |
| `899f9f06`, `streams`, 5684615 | P5, without a fault: split windows of revision 1 hold records of revision 2, after a change that only reorders the inputs of a junction between two windows. |
