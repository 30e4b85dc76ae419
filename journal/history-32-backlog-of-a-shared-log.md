# history-32: the consumer of a log with many ingestors never caught up

An independent check of the promises stalled a sink for 30 s behind a replicated relay with 350 ingestors. The backlog kept growing after the sink
recovered, and the server read 46 GiB in 32 s. Each partition's subscription read the whole log and kept only its own entries.

One lagging subscription now scans each region, and the others skip the entries that it has seen to be foreign (`StreamIndex`). An index built at the append was
rejected, because it grows with the backlog and is lost in a failover. The same script now drains within 16 s and reads 1.7 GiB.

The index takes up to 12 MiB for a log with lagging subscriptions, and covers a million entries.

Test: `PublisherTest.readsTheBacklogOfManyPartitionsAboutTwice`.

**Cost.** Up to 12 MiB for each log with lagging subscriptions.
