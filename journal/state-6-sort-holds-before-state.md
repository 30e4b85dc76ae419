# state-6: an edit drained a sort before a stateful step, and unsorted its records

An independent test of the junction steps found it. After an edit of a filter, a register's deltas were `20 20 -70 20`.
[The first fix](state-6-sort-order-across-change.md) made the overtaken records dead letters, and a later rule released them out of order.

**Cause.** Every change with a stateful step in scope drained the sort before it, so that no record saw state that later logic had written.
A record that arrived after the change and was older than the drained ones then followed them.

**Fix.** The sort keeps its records if the stateful steps behind it are the same in both revisions, or only one of them has any (`SortHolds`). Each record still
passes the steps of its own revision, and the segments of a stateful junction overlap as those of a relay do. An edit of the sort's durations holds too.

**Tests.** `SortedOrderTest` and `WindowEffectsTest`. The `streams` runs reached the case, but their checker excused every documented drain. It now excuses only those that remain.

**Cost.** A held record can read state that a record of the next revision has written, through the same stateful steps. The change retires only when the held records have left.
