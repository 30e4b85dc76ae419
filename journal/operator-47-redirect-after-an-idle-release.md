# operator-47: a redirect reordered records that `idleTimeout` had released

An independent test of the operator's tools moved an emitter behind a `sort`, which then released later readings to the new sink. The order check compared
record numbers, and released rows have none.

Behind a `window` or `sort`, any later segment now counts as having sent, unless the emitter was paused before it opened. So a redirect after an unpaused move
needs `--allow-reorder` there even if the source was idle.

Test: `MovedBacklogTest.refusesARedirectOnceASortCanReleaseLaterRecords`.

**Cost.** Behind a `window` or `sort`, a redirect after an unpaused move needs `--allow-reorder`.
