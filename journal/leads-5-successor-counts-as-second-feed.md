# leads-5: a replaced ingestor's successor counted as a second feed of its windows

An independent test of open leads found it. After a window's only ingestor was renamed or repartitioned, its backlog gave partial
windows instead of complete ones, and late records joined windows that had closed. The junction ranked the successor's lanes among
its other ingestors, although they are gated until that backlog is finished.

`InputWatermark` now leaves out a partition that has had no records and whose flow waits for the input's segment, also through a chain of
replacements (`SuccessorFlows`).

No node version selects this, because a stateful junction's outputs and failures are committed together and never recomputed.

Test: `WindowCompletenessTest.completesTheBacklogOfAnIngestorThatHasBeenReplacedTwice`.

**Cost.** None is known, and none was measured.
