# Sinks classify an error by its cause

**Problem.** Tests against real servers (public-1 to -13) showed errors whose code alone does not tell the cause.

**A rate limiter's 503 (public-1).** Each quick retry halved the request, and each success doubled it once: 244 to 348 of 15,000
readings arrived in 30 s. Only the last option was built.

| Option | Objection |
| --- | --- |
| Never shrink on 503 | Gateways also answer a timeout with 503, and limiters also use 403 or close the connection. |
| Shrink only after 2 s of failures | It fails at one request per 5 s. |
| Remove the limit when an accepted size fails | One sporadic failure at a real size limit costs a new search, in timeouts of 60 s. |
| After two runs of failures that include an accepted size, ignore quick failures for twice the shorter run's length | Chosen. One outage does not trigger it, and slow failures always count. |

In `RequestSizerTest`, with bursts of 1 to 100 and runs of 2 to 70 refusals, requests average over half the accepted size. A 413 uses the same
limit, which recovers, instead of a permanent one (public-13).

**Addresses (public-5, -6).** A maximum connection age would reconnect healthy sinks. A background lookup ends only a connection whose
address is gone.

**Redirected rows (public-3).** `INSERT … WHERE NOT EXISTS` would serve an inheritance tree, but scans unindexed children for each batch, and
does not exclude a concurrent former primary. So such a table is refused. The catalog does not show a redirect to an unrelated table. A
correction detects that by its missing row and its lock on the other table, and rolls back. The exemption of TimescaleDB's chunks is by name, and untested.

**A missing partition (public-7).** Rejecting turns every reading into a dead letter when nobody has created this month's partition.
Retrying lets one reading from 1970 block the emitter. Times from the oldest partition until tomorrow are the table's error, and others the record's.
A policy's error is the record's only if the policy reads one of its fields.

**Partial writes (public-9).** Dropped lines are reported in the response and the ingestor's rejections, and are no dead letters, as for any HTTP 400.

**Alerts (public-8).** A new series above zero fires. A new Prometheus therefore reports old failures once, for five minutes.
