# new-14: a window behind a keyed relay did not wait for an upstream key

**Problem.** In window, keyed relay, window, an independent test found complete windows with 65 to 147 of 162 records. The first window held one key for a partition that had
stopped sending it, and emitted the other keys. The second tracked progress by the partition of each row's first record, which those other keys advanced.

The class is wider than that report. A `window` or `sort` releases each key at its own pace, so it reorders across keys, and a keyed relay merges those keys. A meter that
only skips a reading was enough, with one ingestor.

**Rule.** Each entry of a stream has the event times that are still to come (`HeldTimes`), as at most 8 ranges. A keyed relay forwards their union, and a `window` or `sort`
adds its own to those of its inputs. A window behind a keyed relay is never complete while one of these ranges overlaps it. After `idleTimeout` it leaves as partial.

| Option | Verdict |
| --- | --- |
| Every upstream key is a source of the new key | Each row scans its key's sources, so a region of 10,000 meters is quadratic. |
| Only upstream keys with several sources are, up to 1,024 | The first fix, now deleted. A key was unknown downstream until its first output with several sources. |
| The stream's ingest time stays at the oldest window that is due and waits | Not built. It misses a silent key, whose window is not due. |
| It stays at the arrival of the oldest held record | Not built. Every key holds its current window, so the end of a finite input, or one long session, holds back everything. |
| One low watermark in event time, as in Flink | Not built. One backfill, or one meter whose clock is at 1970, holds back all live windows. |
| Each row carries the distance to that watermark | Not built. It needs no format, but a new key learns of a release only with its next row. |
| Ranges of event time | Chosen. A stopped clock costs one partial window, and a backfill delays only its own interval. |

**Wrong guess.** The rule first applied only behind a keyed relay. But a window that reads an ingestor and another window also completed without a key's first row, which the
other still held. So it applies to every input, except one that has passed the window for that key: without a keyed relay, that input holds only other keys.

**Which time.** The last window can read any field. Comparing the held intervals alone would delay a window over the `windowEnd` of sliding windows by their whole size,
and would miss a time that a step has shifted. So a stream also has the ranges of its `windowEnd`, each row has its own, and the reader stores the offset of its time
from that (`TimeOffset`). A time that is unrelated to the one upstream cannot be predicted; it needs `lateness`, as it does without a step upstream.

**Index.** The table counts the ranges of its keys in units of 100 ms, from the header that it already read for the revisions, so spilled, replicated and copied entries are covered.
A sort can have as many ranges as keys, so the union is computed again only after a quarter of its bounds have changed, and is a superset meanwhile.
While state is being copied from a former instance, the ranges are all times.

**Cost.** About 8 bytes for each key with an open window, and about 60 for each entry. A silent meter delays its interval in all regions until the first step's `idleTimeout`.

**Tests.** `HeldTimesTest`, and the simulator's run `rekeyedChain`. The runs `streams` and `shuffledStreams` could not find this, because their relays keep the key. With the wait disabled, 4 of 8 seeds of `rekeyedChain` fail.
