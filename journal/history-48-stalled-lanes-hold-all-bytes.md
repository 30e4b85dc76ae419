# history-48: stalled shared sinks delayed another pipeline's by 32 s

An independent test of the core stalled 64 lanes with 1.8 MB each. They exceeded the budget of bytes, so a healthy lane got one entry per round trip. The
fix of order-17 had reserved only rows. A lane may now hold as many rows as it has recently delivered, up to 4 MiB, whatever the others hold.

Cost: lanes that stall together can hold about 1.5 s of their traffic beyond the budget.

Test: `HeldRowBudgetTest.admitsStepsOfADeliveringLaneWhileStalledOnesHoldAllBytes`.
