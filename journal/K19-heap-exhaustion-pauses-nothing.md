# K19: a node that exhausted a server's heap was not paused

A review of the manual found it. The JVM exits at the first `OutOfMemoryError`, so the server sent no crash report, and the node halted each successor.

**Fix.** A thread samples each node's share of the heap allocation on the shard and the evaluators. If one pipeline has more than half, a file names its largest
allocator. The JVM's `OnOutOfMemoryError` command copies that file, and the next process reports it. The second report for a pipeline within an hour pauses the reported nodes.
A deletion prepares nothing on the servers of the deleted node, so it does not wait for them.

**Failed attempts.** Counting per node did not work on real processes: the tasks of a pipeline share evaluations, and each crash named another one.
Other threads also halted the process before the command had run; they now wait for it. Inferring the node from the deaths of its primaries cannot work, because
repeated kills look the same to the leader. The former expected failure did exactly that, so a test with a real heap replaces it.

**Missed reports.** `OutOfMemoryTest` failed once on two cores, and 2 of 40 crashes on two busy cores left no report. The sampler often ran between two
jobs of a worker, and then attributed the worker's bytes to no node, as it did those before its first sample. They now count for the worker's last
node (`WorkerPoolTest.attributesAnIdleThreadToTheNodeOfItsLastJob`). 4 of 60 crashes still left none: the sampler stalled between reading the total and
the threads, so the two showed one burst in different samples. A sample's total is now derived from the threads' readings. For a while the test then tolerated up to 10 crashes, which an independent review judged weaker; it requires two again.
The sampler could also get no turn at all, so a worker now waits for a sample whenever it has allocated an eighth of the heap
(`WorkerPoolTest.runsTheProgressListenerOnTheWorkerDuringAnEvaluation`). With that, 0 of 60 crashes on two busy cores missed a report, and 0 of 15 with the periodic samples turned off.

**Cost and limits.** One wake-up every 20 ms, and that wait, for at most 1 s. Other threads keep running, and can get the error, until the command has finished. Reports need a restart, so with slow restarts more than
two servers can halt. Memory that a connector's thread or one huge array takes is attributed to no node.

**Tests.** `OutOfMemoryTest`, and `JunctionRepairTest.pausesTheNodesOfAPipelineAfterItsSecondOutOfMemoryReport`.

**Compilations.** Each junction could keep 48 MiB of compiled regular expressions and constants, and a server had no limit for their sum. Attributing the
compiler's threads to a node was not built: a paused junction is still compiled, so its server would still halt. A budget that refuses a compilation would stop
whichever pipeline came last. `RegisterCache` instead holds the expressions above 16 KiB in an eighth of the heap. An evicted one is compiled again on a worker, at its
pipeline's expense and outside the record's allocation budget, so no result changes. `CompilationOutOfMemoryTest` delivers through about 150 MiB of them with a heap of 64 MiB.
A single expression must still fit in the heap. No way is known to exhaust it from a connector's thread or with one array, so those cases have no test on real processes.

**Still open.** Two designs were examined, and neither was built. Attributing a source's thread to its ingestor would change nothing, because an ingestor cannot be paused; `JunctionRepairTest.pausesAnIngestorAfterItsSecondOutOfMemoryReport`
is the expected failure for that. HTTP and native sinks share their threads, so they cannot be attributed by thread at all. A single failed allocation counts no bytes. Reporting every node that runs at that moment would
name busy, innocent pipelines at each crash, and pause them at the second.
