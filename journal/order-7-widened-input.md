# order-7: an emitter with a widened input overtook its sibling's backlog

An independent test of the fixes for order and renames found it. An emitter that receives all of its siblings' records waits only for earlier ones, and that was dated from its arrival at the sink.

It is now dated from the last change of its inputs, which `SinkUse` records.

Test: `SharedSinkTest.holdsAnEmitterWhoseInputIsWidened`.

**Cost.** `SinkUse` stores one more revision, and the emitter waits after a change of its inputs.
