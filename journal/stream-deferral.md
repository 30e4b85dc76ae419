# Order at a sink while a segment waits behind a sort

## Problem

Thirteen of the `streams` seeds that failed at 09ab3285 reported an overtaken row, and so did `cluster` seed 1055 (streams-1 to streams-4). Eight of the fourteen had one cause.
A segment that waits for predecessors was deferred by its *opening revision*, so that older segments could pass it. An emitter outside the change has one
segment with rows from both sides of that revision, and all of them passed.

## Options

| Option | Verdict |
| --- | --- |
| Drain a sort whenever a flow from it gets predecessors | Rejected on paper. It breaks S2 and unsorts the sort's other sinks. The planner does not know the predecessors, and a redirect adds some later, so the deferral would stay. |
| Put every emitter of the sink in scope | Rejected on paper: against P10, and a redirect has no barrier. |
| Block the emitter outside the change | Wrong: its old row of a key is then overtaken by a later old row at the other emitter. |
| **Defer by the row's revision, in every segment** | Chosen. The spanning segment skips its later rows without committing, and the lane reads it again. `OrderService` no longer knows segments. |

A deferral costs the order of event time at that sink, as a drain does. Two changes make it rarer:

- It starts after 1 s of waiting. In seed 23973 the predecessors had finished, and the wait was one round trip.
- `StreamMoves` compares the paths of *this stream* to the destination, and only a widened one waits. It used to compare all paths at the nodes up to the nearest log. That
  made any new filter behind two sorts wait, and behind a relay it missed two swapped filters (streams-1).

Two sorts that exchange keys still wait for each other, and so defer. Ordering only the moved keys would need a buffer without a bound.

In seed 21325 a redirect's barrier arrived before its slice, and the emitter sent a held row to the former address ahead of an older one for the new address. Older segments now wait for that slice.

## Wrong guesses

- streams-1 was listed as a relay that cannot reorder its log. It need not: the emitter waits, once it is given the predecessor.
- I ended a deferral without a restart if no row was skipped. `OrderedSender` then gave the deferred rows the order of the last old row (seed 45361). The lane now always restarts.
- `isNext` ignored every reader after the first deferred one. A reader that has skipped to its end counts as deferred too, so an older segment overtook the one behind it.

## A drain behind another drain

In a `sharedKeys` seed, an input reached its drain while an earlier one was pending. `TimeAlignment` remembered only a drain that was the stream's next barrier, so after the earlier one a third
input ran ahead until that lane asked again, and the drain released its later records. It now remembers every drain that was reached.

Five more of the first 1,600 `sharedKeys` seeds failed in the rule that breaks a tie: a drain does not wait for an input that waits for it. In four, that input had only asked to wait, and then rewound
because an earlier call was stopped; the rule now needs the watermark's record of the wait. In one, all clocks stepped forward during the lag, and each partition's new lead was subtracted from times before the
step, so each seemed to be behind the other. A barrier's wait now uses the offset from before the step for those times.
