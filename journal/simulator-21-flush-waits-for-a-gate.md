# simulator-21: a window's flush waits for lanes behind a closed gate

Found by the random simulator (seed 20778 of commit 671b356d). Open, with no scripted test.

Revision 33 replaces the ingestor upstream of a window junction by two others, and revision 34 changes the junction; both keep windows. The junction's lane for the first ingestor is in its segment of
revision 32 and has no capacity, and the junction reports that it waits for a new ingestor's backlog from before revision 34. The new ingestors' lanes are in their segments of revision 33,
whose gates wait for predecessors. No log is full.

This suggests a cycle between an alignment (`FlushAlignment` or `BarrierAlignment`) and `Gate`. Which predecessor the gates await was not determined.

The seed passes with the fix of [simulator-20](simulator-20-reader-of-a-closed-subscription.md), which may only have shifted its schedule.
