# audit-5: two spellings of an address defeat the check for paths around a keyed relay

An independent test of the core sent one route to `127.0.0.1`, and another through a keyed relay to `localhost`. The change was accepted without
`allowReorder`, and about 500 of 1,000 readings were out of order. A `sort` had the same gap.

**Cause.** `SortBypasses` compared destinations as text.

**Fix.** It compares `Destinations.listOrderKeys`. Two emitters of a native or S3 sink share no order, so they no longer need `allowReorder`.

**Test.** `SinkIdentityTest.reportsAPathAroundAKeyedRelayOnlyToTheSameOrder`.

**Cost.** Such a change is now refused without `allowReorder`.

**Why no generator reached it.** The random runs always allow reordering, and each simulated sink had one spelling.
