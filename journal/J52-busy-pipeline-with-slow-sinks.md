# J52: a p99 of seconds with one busy pipeline and slow sinks

A benchmark at `dc0f00f` had a p99 of 5.6 to 15.5 s. [The HTTP sink's entry](http-sink.md#slow-sinks) has the command. It was measured again at `06dc79a2`, with all processes on four cores of a contended host.

| Data servers | Readings/s | Warm-up, s | Other overrides | p99, ms |
| --- | --- | --- | --- | --- |
| 1 | 100,000 | 60 | | 272 |
| 1 | 100,000 | 20 | | 3,113 |
| 1 | 60,000 | 40 | | 231 |
| 1 | 60,000 | 20 | Native sources, HTTP sinks | 224 |
| 3 | 100,000 | 20 | | 25,559 and 26,477 |
| 3 | 100,000 | 130 | | 28,312 |

**Cause.** No wait in the servers was found. With enough processor time the p99 is little more than the sinks' 200 ms. The slow runs that were profiled saturated the four cores: compilers took 25 to 40% of them,
and the load's sending thread waited 15 to 28 times as long as it ran. In all slow runs, the five slowest half seconds were those of the busiest pipeline. Its one HTTP site has one request of at most 4,096 readings
in flight, so it falls behind whenever a round trip exceeds 120 ms.

**Ruled out.** A request of that size (1.3 MB, with receipts) to an otherwise idle cluster of three took a median of 15 to 20 ms at the primary, and 20 to 24 ms through another server.
The sinks' windows and the HTTP sink's lanes sustained the rate in the first and fourth rows.

Nothing was changed. Three servers with cores of their own were not measured.
