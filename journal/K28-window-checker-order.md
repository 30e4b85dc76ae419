# K28: a new ingestor's windows overtook those of a deleted one

The whole-cluster simulator failed seed 11475 at `441c39f`. The seed later passed only because seeds shift with the code.

While a window's sink was stalled, revision 59 deleted an ingestor, which split its windows. Revision 63 connected an ingestor of another name with
the same keys, and also deleted the window's emitter and added it again. After the stall, the new emitter delivered the new ingestor's windows 51 ms
before the former emitter delivered the split ones. The two flows share neither an ingestor nor an emitter, and no window was lost or wrong.

P8 is per ingestor, but the manual also orders an ingestor that is added later in front of the same node.

**Cause.** The search for predecessors took "the same node" to be the emitter or the log owner whose flow it orders.

**Fix.** From feature level 2, an ingestor also replaces a deleted one if it has since been connected to any node that the deleted one fed. The history of changes names those nodes.

**Cost.** Such an ingestor waits for that backlog at every sink that they share.

**Test.** `LaterIngestorTest`.
