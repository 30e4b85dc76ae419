# Splits and `partial`: which failing seeds were the product's

Each of the other `streams` seeds that failed at 09ab3285 was diagnosed before anything was changed. A variant of the generator with 8 to 32 changes and
more shared sinks, canaries and relays then found the two rows marked with *.

## Product

| Fault | Cause | Rule now |
| --- | --- | --- |
| A reading was lost (streams-6; 34738, 40345, 46559) | `WindowSplits` asked whether a destination was in scope, but looked at only one emitter of a shared sink | Any of its nodes counts |
| A reading counted twice* | A window remembered a former sink by its address, which a redirect changed | A redirect extends that memory, also of a window outside its scope |
| A reading counted twice behind two windows | The later window was new, so it did not know a former sink whose records the earlier one held | Later windows inherit that memory |
| `partial: false` for a part* | `RecordMoves` compared no filters if the change also replaced the ingestor | A new ingestor is compared with the one that it replaces |
| `partial: false` in a restored pipeline (streams-5) | A deleted ingestor was forgotten at once unless it had receipts | One with records and split windows is kept for the same day. Rejected: marking every new ingestor, against S7's backfill |

## Checkers

| Seeds | What the checker got wrong |
| --- | --- |
| 20593, 25321 (streams-7) | It required a split when an ingestor that `keepWindows` had disconnected was connected again. Connecting an ingestor has never split |
| 22788, 24592, 27280 (streams-7) | A kept window brings a reading to a later window a second time. The evaluator matched the first of two equal deliveries, whatever its revision |
| 33447, 40224, 40783 | The lacking reading was dropped by its own revision's filter, and is in no window. Marking such windows would make `maxClockSkew` of all windows partial at each filter edit |
| 22239, 35293 | Two emitters delivered copies of a kept window, of which only the first is ordered |
| 32162 | A later sort released a key by `idleTimeout` while an earlier one held a record |
| 20780 | The other path that a sink waited for led through a later sort, and not around this one |

My wrong guess for 20593 was that `JunctionStream` skips a split when the slice lacks the junction's program. A print showed that the plan had no split.

Once windows and sorts had several instances, a rewiring could change their number. A sort then drains, and a window has its other inputs in scope without a split. Both checkers
expected that only from an edit of `partitions` (one `streams` seed in 11,600, and four `cluster` seeds in 1,100), and now accept it.
