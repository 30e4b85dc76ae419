# operator-41: `discard --all` lost the dead letters of records that another emitter had passed

An independent test let a junction wait on a full dead-letter log, removed it, and discarded one of its two emitters. The other
had already dropped the failing records and retired its segment, so the fix of operator-11 saw no consumer and discarded the junction.

A consumer that retires its last part of a stateless node's segment, without a discard, now marks that segment. A node with a
marked segment is not discarded with an emitter.

Cost: a flag per segment, and a lookup per upstream node at each retirement. Such a junction needs its own `discard` to stop early.

Test: `JunctionRepairTest.keepsARemovedJunctionWhoseBacklogAnotherConsumerHasFinished`.
