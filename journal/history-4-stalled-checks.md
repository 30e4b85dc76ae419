# history-4: checks of stalled sinks blocked changes

**Found.** An independent test of client histories: with 12 unresponsive databases, a valid change and the changes of other
pipelines got 503.

**Cause.** All checks of a server ran on one thread, for 1 s per stalled address, and retries lengthened the queue.

**Fix.** Checks run concurrently, at most four per address, and each ends within 3 s of its start.

**Cost.** If a change has more checks of one address than finish in 2 s, the rest are skipped, and a mismatch appears in the
status.

**Test.** `StalledCheckTest`.
