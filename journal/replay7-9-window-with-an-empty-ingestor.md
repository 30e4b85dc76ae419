# replay7-9: the warm-up gave a window the current steps if one of its ingestors had no records

A variant of `keepsThePriceOfAnIdleWindow` with a second, empty ingestor ended with `exact: true` and the total 2,020 instead of 2,010.

Cause: `WarmUpEvaluator.findFlow` took a window's version from the first flow through its junction. An ingestor without warm-up records has no former flow, so its version is the current one.

Fix: A flow with a former version takes precedence.

Test: `ReplayHistoryTest.keepsThePriceOfAWindowWithAnEmptyIngestor`.

Cost: None is known.

Generator: The `replays` run did not find it. That gap is open.
