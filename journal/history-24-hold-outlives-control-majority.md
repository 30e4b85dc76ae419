# history-24: a redirect's hold paused all flows of an emitter while the control majority was lost

An independent test of request histories found it. Two control servers died between the hold and the commit of `backlog redirect`.
The emitter then delivered nothing for another ingestor either, which had no backlog.

**Cause.** The hold paused the whole task, and only a leader ends it.

**Fix.** `HeldFlows` limits a hold, also that of a junction, to the flows that the order check examines: those with a range of an earlier
revision, and those that can have the keys of a flow that has ended.

**What remains.** Those flows wait for the majority, and so do the emitters of their ingestors that share their sink. That is a case of K18.
A timeout in the task would not be safe: the command may be in the log of the next leader, or already committed, and the task
cannot tell. If it resumed, its later records would reach the sink before the redirected backlog.

Test: `RedirectOrderTest.holdsOnlyTheFlowsWithABacklogWithoutAControlMajority`.

**Cost.** None is known, and none was measured.
