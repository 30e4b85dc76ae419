# D1: a wait of 1 s, or a drain, unsorted a sink without `allowReorder`

A review of the manual and the checkers found it. After any wait of 1 s for predecessors, a sink got a sort's held records ahead of all later ones. The checker
excused that if any revision had ever had another path, and it excused every drain.

**Cause.** The [deferral](stream-deferral.md) is needed only if the predecessors wait for the held rows in turn. The task could not know that, so a timer decided.

**Fix.** The leader finds the cycles among the stored waits, and only the newest segment of one defers (`WaitCycles`). A change that can form such a cycle at a sorted sink needs
`allowReorder` (`SortExchanges`). So does a drain that [remains](state-6-sort-holds-before-state.md), and a move of a destination to another sort (`SortInterruptions`).

The strict checker then showed that a `sort` or a `state` before a route counted as a write to every field, so that editing one made two sorts wait for each other. `RecordSelections` now names their fields.

**Not fixed.** When one ingestor moves between two sorts of one sink, its own keys get the former sort's records first. Merging them would need the held records to move between junctions.

**Tests.** `SortedOrderTest` and `WindowEffectsTest`. The `streams` runs now submit each change without `allowReorder` first. `SortRules` excuses a record only across a change that was refused, or
has paths around the sort, and that drains it or can exchange its keys; and at a destination that has left the sort in between.

The same review found that `StreamWindowChecker` let every record of a later window be late if a run had any kept window. It now excuses only a reading that a window upstream can have kept across a change.

**Cost.** While a sink waits for another path, the sort's older records wait too, for at most `maxHoldTime`. More changes need `allowReorder`.
