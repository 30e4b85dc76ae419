# last8-4, edits5-4 (open): three kinds of edit still drain a `sort`

While the sort can hold records, they need `allowReorder`. Release 0.4.0 accepted them and reordered the records. They are accepted once the sources have been idle for `maxHoldTime`.

| Edit | Why the sort cannot hold | What a fix needs |
| --- | --- | --- |
| Another set of fields before a second `sort` or a kept `window`, except an added optional one before a session | The held records pass the old version of that junction, which would emit rows of the new revision with its own fields. | The old version must find the new logic in `StreamHistory`, also in a replay. |
| `partitions`, upstream or of a keyed relay before a `window` | The sort or window gets other logs. A held record leaves through the stream of its revision, which ends with the old logs. | A transfer of held records with their segments. |
| The removal of a keyed relay between a sort and a sink | The sink changes its stream, and the new segment waits for the whole old one. | Merging two streams by the sort's order. |

These are from reading the code; none was built.

**Tests.** `SortedOrderTest.acceptsAnEditOfPartitionsBeforeASortAndASession`, `acceptsAnOptionalFieldBeforeTwoSorts` and `acceptsTheRemovalOfAKeyedRelayBehindASort` are expected failures.
