# Discarding state, and keeping windows

**Problem.** A table was named by the junction's state id and the variable's name, and was dropped once no unretired segment
had it. Removing one of two stateful steps and reverting gave a total of 1, or of 1,001 if another input lagged, because the
lagging segment kept the table and the revert found it again. Neither plan marked anything. An upstream edit split every open
window while the preview said that nothing changed.

**Options for a removed step.**

| Option | Why not |
| --- | --- |
| Keep the table dormant, so that a revert restores it | A revert of a step with unbounded keys must release its memory, and dormant tables have no natural bound. The restored values would also have missed records without saying so. |
| Drop the table at the first barrier | A lagging input still needs it for its earlier records. |
| Give each table that an edit adds its own id | Chosen. A record's tables follow from its revision, so when a table is dropped no longer matters. |

The ids are a `StateLineage` in the graph node, which the planner adds to the junction's logic. The compiler binds them, so the
engine, the previews and the signatures needed no change. A junction without a lineage has the table names of version 0.1.0.

**Intent.** Removing a step or a node shows the intent to lose its state, and refusing it would break every graph file that
drops a pipeline. What looks like a rename does not: one variable replaced by another, or the same steps under a new name
behind the same ingestor. Only those need `resetState`.

**Expiry.** Raising `within` revived the expired entries that the gradual eviction had not reached. Storing an expiry time in
each entry would change the format of every table. Instead a barrier records one horizon per table.

**Kept windows.** A window's logic hash covered the whole junction, so the lineage carries the earlier hash and the stored
order of the fields. A missing optional field reads as null. A new required field has no value for an open window, so that
change is refused rather than split silently.

**What failed.** The first version also kept the windows of a flow that ends, for a replacing ingestor to continue. Any other
partition could then emit them. The simulator failed 8 of 240 seeds: such a window overtook its key's earlier ones, and was
lost if the input returned after the window step had changed. Doing it right means assigning each key to a partition of the
successor. A flow that ends now always emits its windows, and the plan says so.

**Counts.** A scan of the open windows for each plan would grow with the state. Each table counts them by partition as it is
written.

**Renames.** A renamed junction, relay or emitter keeps its key and restarts. Servers cache an ingestor's partitions by name,
so under a kept key the old name would go on working on some of them. A renamed ingestor is therefore a replacement.
