# operator-7: `replay --rate 250` delivered 5,000 records in one second

An independent test of the operator's commands found it, and with the same cause operator-13: a sink that needed more than 10 s for
one log entry received that entry again and again, and the replay failed. A replay checked its rate and kept its progress only
between entries.

`next` now has a record number, so a delivery and a step can end inside an entry. A delivery has at most a quarter of a second's
records. It starts with 100, and grows only as far as the sink acknowledges it in half the timeout.

Cost: four more round trips at the start of a replay. A server of 0.2.0 refuses the longer `next`.

Test: `ConfirmedCommandTest.replaysOneLogEntryInStepsWithinTheRate`.
