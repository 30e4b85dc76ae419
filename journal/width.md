# Formats, commands and recovery

Only the main path had been timed. This entry times the others, at one size and at ten times that size.

## Method

`benchmarks/width.py` starts a local cluster of three data and three control servers. Its readings have eight fields,
skewed keys, doubles of 17 digits, nulls, quotes and non-ASCII text, for which no format was tuned.

| Path | What is timed |
| --- | --- |
| `send` | The command, on a CSV file of 78 bytes per record |
| Format out | A paused emitter drains its backlog to a Python HTTP sink |
| Format in | Python posts the sink's requests again, on four connections |
| Replay | The command, to the JSON emitter, with a rate limit that it does not reach |
| Restart | `local start` after every server was killed, with a backlog of 1.5M or 16.5M records |
| Rebuild | `local start` after one server's disk was deleted, until it is `up`; it includes a JVM's start |

The runs had 18 cores of a shared machine with a load average of 35 to 66, so every time is an upper bound. The small size
also includes the servers' warm-up. Seconds, median and range of three runs:

| Path | 300,000 records | 3,000,000 records |
| --- | --- | --- |
| `send` | 4.3 (3.6-4.6) | 11.7 (9.9-13.1) |
| `json` out | 1.1 (0.8-3.7) | 4.9 (3.7-7.0) |
| `json` in | 1.3 (1.1-1.8) | 9.1 (7.5-9.6) |
| `csv` out | 0.6 (0.6-0.7) | 2.9 (2.2-3.0) |
| `csv` in | 0.9 (0.9-1.2) | 3.2 (3.2-5.0) |
| `binary` out | 0.8 (0.6-1.4) | 1.0 (0.9-3.3) |
| `binary` in | 0.7 (0.6-1.4) | 3.0 (2.6-4.9) |
| `avro` out | 0.6 (0.4-1.2) | 2.7 (2.5-3.2) |
| `avro` in | 0.7 (0.5-1.5) | 4.0 (3.2-4.3) |
| `influx` out | 0.8 (0.7-1.9) | 5.1 (3.8-6.2) |
| `influx` in, before the change below | 1.9 (1.2-3.6) | 11.9 (11.7-18.7) |
| Replay | 2.3 (1.9-3.0) | 9.6 (7.2-10.4) |
| Restart | 10.6 (9.5-12.1) | 16.1 (15.2-16.4) |
| Rebuild | 6.0 (5.0-9.2) | 15.5 (15.4-20.0) |

`local start` on an empty directory took 12.4 s (12.4-15.3), so JVM start-up is most of a restart. No median grew tenfold.
`send` also completed a file of 156 MB with `-Xmx48m`.

## Changes

Three runs each on the same machine; the commands alternated between the two builds.

| Path | Before | After | Change |
| --- | --- | --- | --- |
| Decoding `influx`, ns per record on one thread | 4,651-6,054 | 1,863-2,585 | Plain numbers use the JSON scanner instead of regular expressions, and tokens without an escape are not copied byte by byte. |
| `send`, 10 records | 3.8-3.9 s | 1.7-1.9 s | An ahead-of-time cache, trained against a stub API |
| `validate` | 2.1-2.3 s | 1.4-1.6 s | The same |
| `status` | 2.7-3.3 s | 2.2-2.5 s | The same |
| `--version` | 1.1-1.4 s | 1.2-1.3 s | None: linking the cache's classes costs what it saves, and picocli's classes are not cached. |
| `send`, 2M records | 9.6-12.0 s | 6.5-8.8 s | The cache, which is about 2 s of the gain, and decoding the next batch during an append |

The cache has 60 MB, and added 19 s to a build of 80 s at a load average of 97. The first training run took 30 s longer,
because the native client's connection blocked the stub's only thread. Servers and the packaged archive do not use it.

## Still slow

- `json` in is slower than its decoder explains: 240 to 360 ns per record on one thread, against 490 to 670 for `csv`. It
  has the most bytes and runs first. It was not profiled.
- `influx` decoding still creates a string for each token, and is about seven times as slow as `json`.
- Server start-up, restart, rebuild and replay were measured and not changed.

## Files as people save them

69 variants of a CSV file and 49 of a JSON file (delimiters, encodings, title rows, spellings of numbers and dates) went
through HTTP and through `send` to a sink. None was misread, and none caused a crash. The refusals name the line and the
cause: an unknown column, `NaN`, a totals or units row, or `(0.031)` for a negative number. Text is not normalized, so a key in NFD differs from the same key in NFC.
