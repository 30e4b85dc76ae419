# console-10: the banner blamed failures for what a filter dropped

**Found by** an independent test of the console.

**How it showed.** A junction with 1,000 earlier dead letters got a filter. The banner said "It fails on every record", also for a filter
that passed one record in 200.

**Cause.** The inputs since the last output were compared with all failures, and with the ratio of outputs, since the task had started.

**Fix.** A task reports a baseline: its failures up to the last output, and its counts before that output's revision. The problem counts only
later failures, and states both numbers if records were dropped and failed. The first output of a new revision replaces the earlier ratio.

**Cost.** One added field in a task's status. A server of 0.2.0 omits it, and its totals count.

**Test.** In `accuracy.test.js`: "blames a filter, and not earlier failures…".
