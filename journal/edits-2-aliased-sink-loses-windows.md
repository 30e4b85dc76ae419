# edits-2: with two spellings of an address, an edit behind a window loses or doubles readings

An independent test of everyday edits sent windows to `127.0.0.1` and the other meters' raw readings to `localhost`. Moving the limit between them
lost 400 of 1,000 readings, or counted 400 twice.

**Cause.** `WindowSplits` looked for a path around the window by comparing destinations as text.

**Fix.** It compares `Destinations.hashDestination`, which is equal for all sinks that can be one system. `KeyMoves` compares sinks by `SinkAddress`.

**Test.** `SinkIdentityTest.splitsWindowsForAnEditOnTheWayToAnAliasOfAnotherPath`.

**Cost.** Kafka or MQTT sinks with one topic, and PostgreSQL sinks with one table, count as one for a split, whatever their addresses.

**Why no generator reached it.** Each simulated sink had one spelling.
