# state-6: `sort` released records out of order when an input lagged across a change

An independent test of the junction steps found it: register deltas were negative. The lagging input's barrier released its records
while older ones of the next revision were held, and the order was checked only on arrival.

It is now checked on release too, and an overtaken record becomes a dead letter, as the manual says. Aligning the barriers would
give the same dead letters here, since the change releases the earlier revision's records in any case.

No node version selects this, because a stateful junction's outputs and failures are committed together and never recomputed.

Test: `LaggingPartitionTest.failsTheHeldRecordsThatALaggingBarrierHasOvertaken`.

**Cost.** An overtaken record becomes a dead letter.
