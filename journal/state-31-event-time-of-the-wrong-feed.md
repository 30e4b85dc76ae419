# state-31: a chained window was complete without a delayed feed

An independent test found this regression from the fix of state-12. A window's id named the partition of the key's latest record even if that had not
reached the window. It now names only those that have, so the next window waits for a delayed feed, up to its `idleTimeout`.

Test: `WindowCompletenessTest.creditsNoEventTimeToTheIngestorOfTheLatestRecord`.

**Cost.** A chained window waits for a delayed ingestor, up to its `idleTimeout`.
