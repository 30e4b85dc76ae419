# state-39: after an edit of one input, an edit of a sort made its held records dead letters

An independent test found it. A lagging partition took the epoch of its own segment, which the first edit had left below that of the held records, so its
backlog overtook them. Since the fix of [state-37](state-37-flush-overtakes-lagging-input.md), an epoch ends only when no partition in scope lags. A forced
activation does not wait, and is not covered.

Test: `BarrierAlignmentTest.sortsTheBacklogOfALaggingInput`, with the owner `p.b`.

**Cost.** The wait of the [alignment of barriers](K30-state-and-windows-across-a-change.md) for a lagging input.
