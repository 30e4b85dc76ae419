# The tail of `redwater`

**Problem.** On 80 two-core machines the change stall had a p99 of 158 ms, and windows without a change 75 ms. The cause was unknown.

## Attribution

Each stage records its own slow occurrences (`DelayLog`), and `bench` joins them with the slowest windows by time and placement. This is the design of
`433bfb6`, whose journal has the alternatives. It now also tells a wait for a processor (`descheduled`) from any other stop (`suspended`), explains
the slowest changes, and gives the stall for each kind of change.

The stall statistic had a fault. It subtracted windows in which a change's backlog was still draining, so a repartitioning that delayed
records by 4 s had a stall near 0. Such windows no longer count as quiet. That can only raise a stall.

## Question 1, for ten servers

On one idle 32-core machine the largest stall is 26 to 49 ms, so the tail does not appear there. On a shared one, all five slowest windows were simultaneous syncs
on the common disk, which separate machines do not have. What delays records when each server has two cores, its own disk and a real network? How much
of it belongs to the load processes, to the servers' collector, and to the machines? `eighth` is the smallest workload with the same load for each server.
