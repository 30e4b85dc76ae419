# operator-58: emitters behind closed gates delayed another pipeline by 2 s

An independent test of the fix of [order-5](order-5-stalled-loans.md) found it, and so did a check of the promises (history-36). A lane that waited for its predecessors fetched its next large entry, and kept the
loan until an idle timeout.

It now counts as blocked once its change is active, so it gives the loan up and fetches nothing more. It may fetch that entry twice.

Test: `ClosedGateTest`.

**Cost.** A gated lane may fetch one large entry twice.
