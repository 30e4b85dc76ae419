# storage-30: a reprocess added the records of another route to an open window

An independent test of the fix for operator-73 gave a paused window another route of an unchanged junction. The check compared only steps, and now also compares the routes that are read.

Test: `RevisionMixTest.refusesToAddAnotherRouteToAnOpenWindow`.

**Cost.** Such a reprocess is refused.
