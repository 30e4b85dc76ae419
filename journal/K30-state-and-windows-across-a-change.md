# K30: a lagging record saw later state, and a removed emitter missed held records

A review of the results against the brief found both.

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

It is open in two cases, in which a split would give a wrong result. A sink that continues would get split windows or unsorted records from a change outside its scope.
A stateful step behind a `sort` would see the released records before older ones. A fix needs the revision of each held record in its output, and a removed emitter that reads
beyond its barrier until the last of them has left. Segments end at a barrier in every log, so that was not attempted.

Tests: `StateChangeTest.hidesTheStateOfALaterRevisionFromALaggingInput` and `deliversHeldRecordsToTheSinkOfTheirRevision`; `BarrierAlignmentTest.sortsEachRevisionIntoItsSinkWhenThatMovesDuringALag` and
`deliversALaterRecordToTheNewSinkDespiteADisconnectedInput`. `StateChangeTest` has both open cases as expected failures.
