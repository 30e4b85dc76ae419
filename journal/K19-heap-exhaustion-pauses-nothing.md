# K19: a node that exhausts a server's heap is not paused

A review of the manual found it. The JVM exits at the first `OutOfMemoryError`, so the server sends no crash report. It is open, and no fix was built:

- Without `ExitOnOutOfMemoryError` a server could report first, but a library that catches the error would leave it running in an unknown state.
- A softly referenced reserve would give time for a report. But the node that runs when the heap ends is seldom the one that has filled it, so two large
  API requests could pause a healthy pipeline.

It has no test. Eight records that a stateful junction expands to 16 MiB each did not exhaust even a heap of 48 MiB.
