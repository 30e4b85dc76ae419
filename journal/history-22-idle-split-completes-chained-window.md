# history-22: an idle split completed a chained window without a lagging record

An independent test of recorded histories found it. A window split an idle key by its own partition's time, and the next junction took that
output as proof that no older record was on its way. A `sort` there turned the lagging records into dead letters.

A key is now idle only when every ingestor has been read past its `idleTimeout`, as in a `sort`.

Cost: an ingestor that lags or is unreachable also delays the junction's idle windows.

Test: `WindowCompletenessTest.holdsAChainedWindowForARecordThatLagsBeyondTheFirstIdleTimeout`.
