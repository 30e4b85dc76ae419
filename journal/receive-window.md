# Overload waits in the producers

**Problem.** A request reached the admission window only after it had been read. Under overload, hundreds of large requests filled
the heap and the network. At the memory budget they were refused, and their producers sent them again.

**Decision.** A native frame above 16 KiB needs room in its pipeline's receive window of 2 MiB before its body is read (`ReceiveTicket`).
Taking the admission window's ticket at that point would let one slow sender hold that window and distort its measurement of the delay.

Waiting connections get equal bytes. In arrival order, a live source would wait for one large request of every source that backfills.
Only a unit test covers that.

## Measurements

`bench eighth` at 50,000 readings/s from 1,000 sites, on three data servers with one core each. The ten busiest pipelines were offered more for 10 s at a time.
Other work used the rest of the machine and its disk, most heavily during the second run. Each column is one run, as goodput and the other pipelines' p99.

| Offered, readings/s | With the window | Also with decoding workers at nice 5, and large entries off the shard |
| --- | --- | --- |
| 525,000, about the capacity | 511,000; 62 ms | 477,000; 1,851 ms |
| 1,575,000 | 624,000; 467 ms | 675,000; 520 ms |
| 525,000 again | 506,000; 160 ms | 512,000; 285 ms |
| 2,505,000 to one pipeline | 430,000; 69 ms | 450,000; 63 ms |

Goodput holds, and in the first run no source was refused. The goal of 250 ms is missed when all three servers are saturated.
The guess that four decoding workers take the core from the shard was not confirmed, so the lower priority was reverted.
Young collections took up to 93 ms. The rest is not attributed: messages from peers and socket reads are charged to no pipeline, and may be the cause.

In one pair of runs at twice the base rate, with 4.2M readings/s offered, the window changed the goodput from 445,000 to 506,000 and that p99 from 647 to 518 ms.
With 4.5M offered to all pipelines, the goodput fell from 586,000 to 442,000.

When 70% of 1,000 sites backfilled 25 s at once, at 100,000 readings/s on the same servers, live readings took up to 3.5 s in one run. That was not diagnosed.

## What went wrong while measuring

- The report's readings per CPU-second counted the readings that overloaded sites had discarded. It suggested that the servers were
  mostly idle and the load generator saturated, while the opposite was true. A workload with overloads no longer reports that figure.
- Three servers on one core could not keep up with the base load. That run failed, because one site never finished although the servers had become idle.
  In the Java client, a large request during a backoff started a new attempt, which disabled the backoff's timer without ending the backoff.
  The producer then never sent to that partition again. `StandbyConnectionTest` reproduces that defect. That it stopped this site is inferred from the counts.
