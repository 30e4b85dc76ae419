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

`TimeSeriesBenchmark` with 1M uniform keys and 5M rows, on one thread without a log, on reserved cores. Each of three runs has all steps in turn.
The lookup had runs of its own, with a table of 1.1M rows, in which `window` took 1447, 1828 and 1272 ns.

| Step | CPU ns per row | Rate against `window` |
| --- | --- | --- |
| `window` with `sum` | 1602, 1766, 1423 | 1.00 |
| `countDistinct` | 2869, 2766, 2355 | 0.56, 0.64, 0.60 |
| Sessions | 1074, 1546, 1110 | 1.49, 1.14, 1.28 |
| `silence` | 1201, 1063, 1132 | 1.33, 1.66, 1.26 |
| `window` with `correctFor` | 2432, 1558, 1545 | 0.66, 1.13, 0.92 |
| `resample` | 1548, 1099, 958 | 1.03, 1.61, 1.49 |
| `lookup` with `asOf` | 581, 651, 706 | 2.49, 2.81, 1.80 |

## Which time counts

Five bugs had two causes: time counted although no source could send, and times of different clocks were compared.

| Bug | Cause |
| --- | --- |
| 7 of 12 healthy meters were silent after two of three servers were killed | The surviving primary appended heartbeats, which committed later, so its log had no gap |
| all-2 | So did requests of sources that do not wait for receipts |
| An outage right after an edit of `partitions` counted | A child's first entry has no predecessor |
| silence-1: an alert 20 minutes late, with an earlier record | A key kept the greater of two partitions' times, and one outage record served all clocks |
| A full or leaderless partition raised alerts in the others | A source that waits for one partition sends to none. Found by reading the code, after the others |

The rules are now:

1. A partition whose oldest entry is uncommitted for 500 ms appends nothing (`CommitMonitor`). Requests wait, and resume at the commit.
2. Outages are stored for each partition in its own time. A key that has moved starts its timer again, and its last record follows log order and revisions.
3. With several partitions, time counts once all have confirmed that they accepted requests (`AvailabilityMonitor`). A gap that ends before that is kept undecided in the key's entry.

| Rejected | Why |
| --- | --- |
| Stopping the ingest time without a quorum | Good records could fall beyond a window's `maxClockSkew` |
| An entry that states the outage | It would follow the entries that raise the alerts |
| Refusing instead of holding requests | A paused primary would refuse requests while its acknowledgements wait in the socket |
| Only heartbeats as evidence | A junction that lags requests none, and would miss real gaps |
| Converting the other partitions' times by measured offsets | Built first, and useless: an instance of the junction reads only its own partition |
| Each instance asks every partition | 1,024 partitions would need a million messages a round |

On real processes, each pair of three data servers was killed for 20 s, while one source waited for receipts and another did not. None of 48 meters raised
an alert with `after: 8s`. Without the third rule, both tests of `SilenceTimingTest` with another partition fail.

A key that returned while another ingestor lagged lost both events, so a `silence` takes one ingestor, and the plan refuses more.

## Sessions after a clock step

3 of 16 fresh seeds of `outages` failed before these rules, two of them at the sessions. A forward step is idle time for a window, which splits a session into
partial ones, and a time from a clock that was ahead delays it (history-43). The checker expected neither. After a step, it now requires that each part is exactly the session of its key's next records, and leaves within twice the clocks' difference.

## A backlog before a failover (new4-5)

The third rule reads availability when the junction processes an entry, and a primary knows only the period since it started. So all of a backlog before a move counts
as an outage: a paused junction emitted 0 of 16 alerts. A partition that becomes full has the same effect, which has no test. Counting that time as available would bring back the false alerts, since a failover is when partitions are unavailable.
[Each partition now stores its outages](new4-5-outages-are-not-stored.md).
