# review-1: a backlog that was redirected away and back was no longer awaited

**Found by** a design review of simulator seeds 4828 and 76052.

**How it showed.** Two emitters on one server waited for the backlog of a replaced ingestor. After one backlog was redirected away and back,
the new ingestor's records overtook it.

**Cause.** `PredecessorWatches` counted a cursor as finished when the slice stopped listing it. A redirect also removes a segment from the list,
and the other emitter kept the shared watch, with that wrong entry, alive.

**Fix.** Only the log's answer marks a cursor as finished.

**Cost.** None.

**Test.** `ReturnedBacklogTest`.

The reproduction on real processes passed with this fix. The order check of [history-1](bugs.md#index) now refuses its move back, because it cannot
tell that the two emitters have disjoint keys. That refusal is open as order-6.
