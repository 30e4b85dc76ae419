# Silence, sessions and countDistinct

## Problem

The only timer was a window of ten years with `idleTimeout`. An edit upstream split it, which raised 1,000 false alerts for 1,000 healthy meters. A fixed window missed an outage across its boundary.

## Decisions

| Question | Chosen | Rejected without being built |
| --- | --- | --- |
| Where timers live | A `silence` is a window that holds the key's last record, so streams, barriers, transfers and lagging inputs need nothing new | A timer queue, which would be a second kind of replicated state |
| What a drain does | It forgets the keys. Only the idle timeout alerts | Emitting them as for a window, which is the false alert |
| A cluster that was down | A gap between a partition's entries of more than three heartbeat intervals is added to the timeout | Plain ingest time, by which every key is silent after a restart |
| How due keys are found | The sweep visits all keys once in a heartbeat interval | The window's rate of one key for eight records, which is eight reporting periods late |
| Healthy records | No output | Passing them on, which writes every heartbeat to a second log |
| A session at a change | Kept by default | Split, after which neither part may reach the alert's threshold |
| A record before the watermark | Late, unless an open session contains it | Flink's rule, which accepts one that belongs to an emitted session, against S7 |
| `countDistinct` | Exact, in the window's entry, at most 1 MiB | A sketch, since the threshold is 3; a table entry for each value, which a transfer and a split would have to follow |

Each batch rewrites the values of its keys' windows, so `countDistinct` suits sets of up to some thousands.

## Measurements

`TimeSeriesBenchmark` with 1M uniform keys and 6M rows, on one thread without a log, while other cores were busy. Each run has all steps in turn.

| Step | CPU ns per row | Rate against `window` |
| --- | --- | --- |
| `window` with `sum` | 1588, 1681 | 1.00, 1.00 |
| `countDistinct` | 3010, 2870 | 0.53, 0.59 |
| Sessions | 1795, 1197 | 0.88, 1.40 |
| `silence` | 1175, 999 | 1.35, 1.68 |
| `window` with `correctFor` | 2524, 1755 | 0.63, 0.96 |
| `resample` | 1874, 1318 | 0.85, 1.28 |
| `lookup` with `asOf` | 942, 785 | 1.69, 2.14 |

## A primary without a quorum

An independent test killed two of three servers. The surviving primary kept appending heartbeats, which committed later, so the log had no gap and 7 of 12 healthy meters were silent.
A log that cannot commit now gets one heartbeat. Requests that it still appends hide the gap in the same way (all-2). Stopping the ingest time meanwhile would cover that, but could put
good records beyond a window's `maxClockSkew`. An entry that states the outage would follow the entries that raise the alerts. The next design to try is to
refuse requests while the log cannot commit, which changes what every source sees during a fault.

## Time that the step has not seen

The same test found two more faults. An outage right after an edit of `partitions` counted as silence, because a child's first entry has no predecessor. Unobserved time now never counts,
so an alert can be up to `after` late once after such an edit. And a key that returned while another ingestor lagged lost both events, because its one stored record was replaced before the gap was certain.
Trusting the key's own gap would give a false pair when it has moved to the lagging ingestor, and an exact answer needs a list of undecided gaps. So a `silence` takes one ingestor, and the plan refuses more.

Seed 770005 of `outages` (silence-1) steps a clock and repartitions. `SilenceBatch` ignores a record whose ingest time precedes the stored one, which is the probable cause.
Removing that check would let a disconnected ingestor's backlog replace a newer record, so it must instead apply only between different ingestors. That is not tried.
