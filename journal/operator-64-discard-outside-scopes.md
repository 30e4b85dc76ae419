# operator-64: a token with scopes dropped the records of another pipeline's emitter

An independent test of the fix of console-4 discarded a paused junction with a token that may not repair its consumer. The discard
passed to every reader, whatever the scopes.

It now skips the readers outside them, as a reprocess does, and the audit record names those.

Cost: such a reader still receives the records, unless a stateful junction in scope is between the two.

Test: `JunctionRepairTest.dropsNoRecordsOfAConsumerOutsideTheScopes`.
