# Wording that stood in for a fix

A review of the documents of 0.4.0 listed 13 places, D1 to D13, where a promise had become weaker or a bug had become a rule.

| Id | What the manual allowed | Now |
| --- | --- | --- |
| D1 | Unsorted records after a wait of 1 s | Such a change needs `allowReorder` |
| D2 | A replay that delivers and then reports `exact: false` | Refused before any effect, except for surplus outputs, which are J11 |
| D3, D4 | Lost `silence` alerts, soak-1 and seeds-1 | Fixed, or listed with what remains |
| D5 | Waits behind a wrong clock | history-43 |
| D6 | Kafka messages skipped after a restore | [Fixed](suspects-6-kafka-source-of-a-full-log.md) |
| D7 | A compilation that exhausts the heap | It waits for its memory. The rest is K19 |
| D8 | Chained sorts that release out of order after `idleTimeout` | Open, not tried. The alternative is a dead letter, or a later `sort` that waits for the earlier one's rows as a `window` does. `StepKnownBugsTest.sortsARecordThatAnEarlierSortHolds` shows it |
| D9 | `silence` with one ingestor only | Open, not tried. It needs the outages of several ingestors on one time axis. `StepKnownBugsTest.reportsTheSilenceOfAKey` shows it |
| D10 | No exact repair across an edit of `partitions` | Open, not tried. `RepartitionedRepairTest.reprocessesTheBacklogOfFormerPartitions` and `ReplayHistoryTest.correctsAWindowThatStayedOpenThroughAnEditOfPartitions` show it |
| D11 | `partial: false` under a condition on `maxClockSkew`, and a condition on a chained window's `time` | The promise has no condition again, and history-92 was its violation. An untraceable `time` waits |
| D12 | A replay that asks for the suffix of a redirect of 0.2.0 | Stays: [the suffix was never stored](limits-refutation.md) |
| D13 | Stalls as limits | Each is a known issue |

The same review found 30 contradictions between pages. In all but one, a page had left out a condition that another stated, and now states or links it.
The exception is s3-unit: an edit of `timestampUnit` applied to the backlog, against P3.
