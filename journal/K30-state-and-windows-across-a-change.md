# K30: a lagging record saw later state, and a removed emitter missed held records

A review of the results against the requirements found both.

**Later state.** Each partition passed a barrier on its own, so a lagging record read a counter that the next revision had raised.
`BarrierAlignment` now starts a stateful junction's segment only when all segments that closed by its opening revision have ended. A rule
that waited for any lagging partition was dropped, because two junctions in a row could then wait for each other through a full backlog.

Cost: the flows in scope wait for the slowest input, and their entries stay in the input logs meanwhile. A forced activation is exempt, and
[state-36](state-36-paused-input-stops-others.md) narrows the wait.

A review suspected a deadlock if those entries fill a log that also carries the lagging input. The simulator showed it only with that input's clock ahead,
because the disk reserve went to a partition that lags in ingest time. It now also goes to one that has yet to read an active barrier
(`DegradedDiskTest.alignsALaggingInputBehindASharedLogThatIsFull`). The log can exceed its share by that backlog.

**Held records.** An edit downstream left the windows open, so they reached only the new sinks.

A first split upstream of a lost destination was undone, because an independent test found three regressions. They had two causes. The split made a `sort` fail older records that came later,
although the new sink had seen nothing. And each partition split on its own, so that a lagging one emitted later records or was overtaken.

The split is back with both removed. If no destination of a junction continues (`EndedWindows`), the barriers tell it to emit its windows (`WindowChanges`) without closing a segment.
All ingestors first reach that barrier (`FlushAlignment`), and a `sort` does not remember what it has released there. After any change downstream, an input also waits
for another one's pending split, which used to emit later records to the removed sink.

At first a moved or rerouted emitter split windows too. `RandomFaultsTest` refused that, rightly: by P5 a window is a new record of the revision that emits it. Only a `sort` still does.

Cost: removing the only emitter of a window now gives partial windows, unless the change has `keepWindows`. It needs feature level 2.

At first any stateful step downstream prevented the split. Now only one does that continues and has a new sink. If the change deletes that step, nothing sees both parts. If the step continues without a sink,
the split is an ordinary one (`keepsOrder`): a later record that is older than a released one is a dead letter of the `sort`, as after an edit upstream.

It is open in two cases, in which a split would give a wrong result. A sink that continues would get split windows or unsorted records from a change outside its scope.
A new sink behind continuing state would miss the older records that still arrive.

A split for every lost destination was implemented and undone. It delivers the held records in both cases. But the continuing sink got two windows of one record each instead of one of two.
With the times 1 and 5 held, a later 2 became a dead letter, or, if the `sort` forgot its releases, reached the continuing counter after 5.

Two other designs were examined, and neither was implemented:

- The removed emitter reads beyond its barrier until the last held record has left. That needs each record's revision in its output, and segments end at a barrier in every log.
- The junction emits copies for the removed emitter at the barrier, and keeps the originals. With several ingestors all must stand at the barrier, so a lagging one would stop the continuing sink, against P9.
  A copy that passes later state would need a second version of it, and a copied window is an output of no revision under P5.

A sink that moves away from a `sort` and back receives the held records at the first change, and can receive older ones after the second. P3 and P2 require both deliveries, so it is sorted only within each period
(`BarrierAlignmentTest.deliversEachRevisionToASinkThatReturns`).

Tests: `StateChangeTest.hidesTheStateOfALaterRevisionFromALaggingInput`, `deliversHeldRecordsToTheSinkOfTheirRevision` and `deliversHeldRecordsThroughLaterStateToTheLastSink`; `BarrierAlignmentTest.sortsEachRevisionIntoItsSinkWhenThatMovesDuringALag` and
`deliversALaterRecordToTheNewSinkDespiteADisconnectedInput`. `StateChangeTest` has both open cases as expected failures.
