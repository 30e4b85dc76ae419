# K19: the memory limits of a server add up to more than its heap

**Found by** a review of the manual. [Another entry](K19-heap-exhaustion-pauses-nothing.md) has the part about pausing a node.

Keyed state and its indexes are outside the heap. The other ceilings of `HeapBudget` add up to more than 1.7 heaps, before receipts, caches and the workers' intermediate values:

| Use | Share of the heap |
| --- | --- |
| Lookup tables | 1/3 |
| Large expressions, compiled and compiling | 2/8 |
| Sources' buffers, and three pools for large messages | 1/4 + 3/16 |
| Three pools of sink requests, S3 rolls and Kafka producers | 5/8 |
| Two codec caches | 2/16 |

Two designs were examined, and neither was built.

| Design | Obstacle |
| --- | --- |
| Divide each share by about 2.5 | The default heap of 1 GiB would leave about 136 MiB for parsed tables, and one CSV file may have 128 MiB. A graph that 0.4.0 accepted could no longer load its tables. Fewer stopped sources would also block the others (connectors-121). |
| One pool that all uses charge | The caches must then release memory on demand, and stalled sinks must not hold what a source or another sink needs to progress. Each pool has its own kind of waiting, on its own threads, so that takes a reserve for each and a common way to wake them. |

Attributing a sink's `SessionThread` to its emitter was examined too, and not built. The sampler counts allocation and not retention, and these threads allocate for every record that they send.
A busy, healthy emitter could then be paused for the heap that a source has filled, and no input is known with which a sink's thread exhausts the heap.

**Expected failure.** `JunctionRepairTest.pausesAnIngestorAfterItsSecondOutOfMemoryReport` covers the missing pause. No test fills all pools at once.
