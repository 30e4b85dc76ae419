# operator-13: `replay` never got a large log entry through to a slow sink

An independent test replayed 15,000 records of one entry to a sink that stores 1,000 a second. Each attempt timed out after 10 s and
started again. The cause, the fix and the test are those of [operator-7](operator-7-replay-exceeds-rate.md).

**Cost.** None is known, and none was measured.
