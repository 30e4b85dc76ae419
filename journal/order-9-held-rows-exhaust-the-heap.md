# order-9: an outage of a shared sink exhausted a server's heap

An independent test of the fixes for order and renames found it. The fix of K4 caused it: each of 256 lanes held 16,384 rows, outside the sinks' windows.

`HeldRowBudget` now bounds a server's lanes together. Each keeps 64 rows and one step, so that none waits for another's space. Healthy shared sinks are slower while stalled ones hold the budget. A partition's primary holds the sum for the servers that run its lanes.

Test: `OrderedSenderTest`.

**Cost.** Healthy shared sinks are slower while stalled ones hold the budget.
