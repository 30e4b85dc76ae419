# history-19: replacing an ingestor with many producers paused it for seconds

**Found by** an independent test with recorded histories.

**How it showed.** With 100,000 HTTP producers, records waited 2.7 to 4.6 s.

**Cause.** For each page of receipts, the deleted partition scanned all ids. It also answered each repetition of a request, which start after 2 ms.

**Fix.** In part. `HandoverIndex` sorts the ids once, and a large page is sent at most every 250 ms. One run on an overloaded machine then took 0.6 s.
The pause still grows with the number of producers, because all receipts are copied between the two barriers.
Two later runs took 0.9 and 1.2 s. Their profile is spread over sorting, encoding and storing the receipts, with no blocking call.

**Second fix.** The receipts are [prefetched](repartitioning.md#receipts) before the barriers, and only later ones are copied in the pause.
One run on an overloaded machine still added 0.87 s, above the bound of 0.25 s.

**Third fix.** A profile showed that one request waited for the whole prefetch. There were four causes.

| Cause | Fix |
| --- | --- |
| A server refreshes a route when it gets a new log, and the leader named the successor, which had no barrier yet. Only a change of `partitions` was exempt | While the barriers are withheld, the leader names the replaced ingestor, with the revision before the change |
| A prefetch that outlasted the leader's 2.5 s was discarded, and repeated in the pause | It continues |
| The shard hashed and sorted all ids in one task, and again every 2 s | A worker does it, once |
| Each successor read 4,096 receipts at once, ahead of the partition's requests | The successors share that number |

At a load average of about 100 on 32 cores, the script added 0.27 s instead of 1.35 s, in one run each. No request waits for the copy any more, but each shares the shards with it.
An idle machine was not measured, so the expected failure remains.

No generator reached the first cause, because the simulator's sources do not use a server's route cache.

**Cost.** After a lost large page, the handover waits up to 0.5 s.

**Test.** `ReplacementRouteTest` checks the route, and the pause after a timeout: 1.0 s of simulated time instead of 3.8 s. `HandoverIndexTest` checks the paging. `testing/known-bugs/run.py history-19` is an expected failure.
