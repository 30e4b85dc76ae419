# When a window is complete

**Problem.** A key had one watermark, which any input advanced. With a substation and its meters as two inputs, a lag of two
minutes gave a feeder's loss as null with `partial: false`. One reading from a clock five minutes fast made the feeder's other
readings late.

| Option for a lagging input | Why not |
| --- | --- |
| Read the inputs in the order of ingest time | Exact, but one lagging input stops the others, and their logs fill. |
| One watermark per input, with an idle timeout | It cannot tell an input that lags from one that lacks the key, so every key of a junction with disjoint inputs would wait for the timeout. |
| Mark a window partial while any input lags | Correct but useless: the loss would still be null. |
| Keep reading, and emit once every ingestor is read up to the ingest time at which the window was passed | Chosen. Heartbeats already prove that progress at any depth. With one ingestor nothing changes. |

Per-input watermarks are used too, but only for the inputs that have sent the key. Before an input's first record of a key, an
aggregate without a value is the only sign that it is missing, so only such a window waits for the timeout.

Waiting keys are queued by the time that they wait for, and heartbeats are requested then, with a backoff. That also fixed a delay: a
silent key found by another partition waited for up to three heartbeat intervals.

**A fast clock.** Limiting the watermark to ingest time would alone delay a meter that is two seconds fast by a whole interval,
until its next reading. So a window that a future time has passed is due at its own end, and uses the same queue.

**`sort`** is a window of one nanosecond per record, which gave it barriers, idle keys, lagging inputs and `keepWindows` at once. A
record that comes too late fails. On a route `late` it would still have passed the later steps, out of order.

**What failed.** Windows that wait are emitted together, under one origin row. The simulator then saw a key's windows 1, 2, 3 on one
branch of a diamond before window 1 on the other, which routes would turn into a reorder. A backfill could always cause that. A
merge now orders such rows by their id suffixes, because a stored ordinal would have changed the format of every entry.
