# order-17: a stalled shared sink delayed another pipeline's by over 40 s

An independent test of the later fixes found it. The fix of order-9 caused it: 256 stalled lanes held the whole budget, and a healthy one got 64 rows per round trip.

Half of the budget now goes only to lanes that have recently delivered as many rows. Lanes that stall at a high rate keep what they had, about one second of their traffic.

Test: `HeldRowBudgetTest`.

**Cost.** A slow lane can use only half of the budget.
