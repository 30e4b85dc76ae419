# suspects-11: a window was complete without a row that a `sort` by another field held

A review suspected it, and an independent test showed it: `partial: false` with 1 of 101 Wh, behind a `sort` by `sentTime` and a keyed relay.

**Cause.** The window mapped the sort's held times to its own by the offset of the latest row. A held row with another offset was mapped to the wrong window.

**Fix.** Once a sorted row has any offset, or the offsets after upstream windows differ, every held row may belong to every window. A window then waits until all rows have arrived that were held when it was passed.
A busy sort is never empty, so the junction stores a snapshot of the held times, and takes the next when none of them is held any more (`HoldSnapshot`).

**Test.** `HeldTimesTest.awaitsTheRowsThatASortHoldsByAnotherTime`. `RekeyHolder` has only fixed offsets.

**Cost.** Such a window waits for up to twice the time that the sort holds a row.

**Second fix.** That rule needed a row that shows the offset. It missed two fields that were equal so far, a varying time before an upstream window, and a second window behind the first.
The leader now follows the `time` field through the graph (`EventTimeTracer`), and the junction's slice has the number of steps that hold rows by another time.
A second `sort` gives a row a new arrival time, so the snapshot takes one round for each such step.

**Tests.** `HeldTimesTest.awaitsTheFirstRowThatIsHeldByAnotherTime`, `awaitsARowThatTwoStepsHoldInTurn`, `awaitsARowWhoseTimeIsAtAVaryingDistanceBeforeItsWindow` and `EventTimeTracerTest`.

**Cost.** A `time` that an unrecognized expression computes waits for all held rows, even if it equals the upstream one.
