# K17: changes miss P9 and P11

Found by `bench acceptance` and `bench redwater`. Open; no fix was attempted.

Under the load of [K33](K33-failover-of-a-wide-relay.md), an edit above the 400 consumers also raised their latency to between 0.3 and 0.7 s.

**Test.** `testing/known-bugs/run.py K17` is an expected failure.
