# storage-31: a control backup from before an emitter's move was admitted, and the emitter stalled

An independent test of the operator's tools found it. It moved an emitter three times, and restored the control server from an earlier backup. All data
servers were admitted. The emitter got a generation that its input log had fenced, and delivered nothing, without an error.

**Cause.** A data server stored only the generations of its logs, so a move or a repair of a task left no trace.

**Fix.** It stores those of its tasks too, and the leader refuses it as for a later move of a log.

**Cost.** One more write of that file for each move or repair. A server that has no log at all still starts without a stored state.

Test: `RestoredTaskTest`.
