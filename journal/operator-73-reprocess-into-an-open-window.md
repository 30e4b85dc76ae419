# operator-73: a reprocess added the values of two revisions in one window

An independent test of the repairs changed a unit before a paused window, and reprocessed. One window summed to 4,003, where the revisions give 7 or 7,000.

The change splits the window only after the backlog, and the check looked only at the window junction's own steps. It now looks for a window at or behind
any reprocessed node whose junctions upstream have changed. Splitting at the cursor was not tried: only a barrier has a position that all consumers agree on.

Cost: the command needs `allowMixedRevisions`, also if no window is open.

Test: `RevisionMixTest.refusesToAddNewValuesToAnOpenWindow`.
