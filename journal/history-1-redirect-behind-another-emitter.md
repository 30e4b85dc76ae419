# history-1: a redirect without allowReorder put a backlog behind another emitter's records

An independent test of recorded histories found it. A key's readings 6 to 10 reached a sink through another emitter, and an accepted
redirect then brought 1 to 5. It took a renamed ingestor, another emitter that had since moved or been removed, or one that had a
backlog of its own.

## Cause

The API server looked for other emitters in the current graph, by the ingestor's name, and judged them by their oldest unretired
segment. The state kept nothing about segments that had retired or been redirected, and the commit checked nothing.

## Fix

`SinkUseTable` keeps one record for each flow and destination: when the flow last came there, and when its inputs last changed there.
`RedirectOrder` compares a backlog with those records and with the unretired segments, when the leader receives the request and again
inside the commit.

Marking each backlog when another segment opens or retires was rejected. It takes time in proportion to the backlog's segments at
every change, and refuses a redirect after any edit of an unrelated emitter of that sink.

A related fault: when an emitter left a sink and returned with a redirect, its segments looked like one unbroken lane, and another
emitter stopped waiting for them. A segment that has been overtaken now stays a predecessor. The simulator's checker had exempted
pairs of a redirected backlog and another emitter; it now exempts only commands that allow a reorder.

## Cost

The records need feature level 2, and know nothing from before it. A redirect without `allowReorder` gets 503 while the leader runs
0.2.0. A change that is refused for its order keeps its id refused, like any other refusal. The check knows that a junction was edited,
and not which keys moved, so it can refuse a redirect that would have been in order.

## Test

`RedirectOrderTest`, and `MovedEmitterTest.keepsAnotherEmitterWaitingForABacklogWhenItsEmitterReturnsWithARedirect`.
