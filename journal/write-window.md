# A write window per pipeline

Uncommitted bytes were bounded per log and dead letters per task. With 300 replicated relays, or 400 failing junctions,
on three records of 1.9 MB, one pipeline filled the shared disk and network queues and stalled the others for seconds.

`WriteWindow` counts these bytes per pipeline and server. Two simpler rules were rejected without being built:

- A plain sum lets one log, which may leave 16 MiB uncommitted, fill the window. That would slow an ordinary pipeline,
  and a log without a quorum would block the other logs. So a task counts for at most a quarter of the window, and a
  task whose writes do not complete stops counting.
- A guaranteed minimum per task, as emitters have, admits one entry per task, which is the original problem.

The cost is that stalled tasks admit a further window every 1 to 2 s, up to their own limits.
