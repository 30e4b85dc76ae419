# Order per sink and per keyed state

## Problem

Release 0.1.0 kept order per emitter and partition, in one lane. Three reproductions showed what that misses:

| Case | Result |
| --- | --- |
| An emitter moves away from a dead sink | The healthy sink received nothing in 30 s, because the lane was still in the old backlog. |
| An ingestor is replaced while its stateful junction has a backlog | 2,000 of 210,000 deltas were wrong. Only emitters waited for predecessors. |
| A route edit moves a key between two emitters of one sink | 2 arrived before 1. Only a flow that had left the sink was a predecessor. |

## One lane per destination

A lane now belongs to a partition and a destination, and takes only that destination's segments. A move back needs no
rule of its own, because the first lane reaches its later segment only after its backlog. Each destination has its own
send window; with a shared one, the dead sink's unacknowledged bytes would have closed it.

A redirect must know whether its destination has had later records. The first version looked for a later segment with
that destination. The simulator showed that this fails: after A, B, back to A with a redirect, and B with a redirect, the
segment for B had been relabelled, and the backlog arrived at B late. Each segment now stores the destinations that the
emitter has used after it and has left.

`redirectBacklog` is applied inside the commit. As a second command it would leave an interval in which the new lane
delivers. A later redirect has that problem by nature, so the API compares the cursors and refuses.

## Who waits for whom

A segment waits only for segments that closed at or before its opening revision, so there is no cycle, also after two
emitters have swapped destinations. `maxBacklog` applies per partition, so a waiting successor cannot fill a log that its
predecessor needs.

| Option | Why not |
| --- | --- |
| Every segment waits for all closed segments at its destination | The load generator's 400 consumers of one relay share a few native addresses. One stalled stream would stop the others after each upstream edit. |
| Store and send each waiting segment's list of cursors | 400 emitters of one sink make 160,000 entries per partition, in the control state and in the slices. |
| Wait for retirement through the leader | It adds a report and a consensus round to the pause, and needs a control majority. |

So the commit compares *selections*: the outputs of the nearest junctions and log owners that an emitter reads. A flow
waits only if its own selection changed, another's did too, and neither is a copy of the other. Every junction counts as
selective, which costs an unnecessary wait at worst. The state stores one segment per awaited ingestor, and each server
gets one shared list and one set of watches.

A lane that continues through a barrier used to open its gate without the slice. The barrier now says whether the
segment has predecessors, and only then does the gate need the slice.

## A redirect merges lanes

The simulator failed P8 in about 25 of 100,000 seeds once its changes used `redirectBacklog`. A redirect gives one
destination to segments that were in different lanes, so a later segment can have finished before an earlier one.
The checker was right, and there were three causes. The fixes were applied in this order to 12 failing seeds:

| Cause | Fix | Seeds that then passed |
| --- | --- | --- |
| A successor waited only for the last segment of a flow, which had already finished at the former sink. | It also waits for the flow's earlier segments with that destination. | 9, such as 90657 |
| A log could answer a new generation with the committed mark and then apply the former generation's queued advance. The task sent records that its own successor skipped, and after a pause they arrived late. | Opening a cursor drops that advance, and waits for a queued finish. | 87228 |
| A lane adopted the next segment's cursors at the barrier, and resent a finished segment for which no successor waited. | It opens the cursors if a repair has replaced the segment's version. | 14748, 48514 |

A cursor's fence is in memory until the new generation's first advance, so a failover of the log in that interval can
still admit an advance of the former generation. No seed has shown that.

## Two live emitters of one sink

If routes send one key alternately through two emitters of one sink, no change is involved, and the two are not ordered.
Two designs were examined and neither was built:

- The emitters exchange progress and wait on a conflicting key. Each alternation then costs a round trip to the sink, so
  a key that alternates faster than that falls behind without bound.
- All such emitters run on one server and share a connection. An edit, a pause or a costly junction on one branch then
  stops the other, although it is outside the scope, and different formats still need one request per alternation.

One emitter with both inputs already merges them by position. The preview warns when a change creates such a pair.
