# history-19: replacing an ingestor with many producers paused it for seconds

**Found by** an independent test with recorded histories.

**How it showed.** With 100,000 HTTP producers, records waited 2.7 to 4.6 s.

**Cause.** For each page of receipts, the deleted partition scanned all ids. It also answered each repetition of a request, which start after 2 ms.

**Fix.** In part. `HandoverIndex` sorts the ids once, and a large page is sent at most every 250 ms. One run on an overloaded machine then took 0.6 s.
The pause still grows with the number of producers, because all receipts are copied between the two barriers.
Two later runs took 0.9 and 1.2 s. Their profile is spread over sorting, encoding and storing the receipts, with no blocking call.

**Second fix.** The receipts are [prefetched](repartitioning.md#receipts) before the barriers, and only later ones are copied in the pause.
One run on an overloaded machine still added 0.87 s, above the bound of 0.25 s, so the bug stays open.

**Cost.** After a lost large page, the handover waits up to 0.5 s.

**Test.** `HandoverIndexTest` checks the paging. `testing/known-bugs/run.py history-19` is an expected failure.
