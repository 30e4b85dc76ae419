# suspects-2: one meter with a reset clock stopped all windows of its feeder

An independent test of suspected faults found it. After a meter restarted at 2000-01-01, 65 of 65 later windows stayed open for four times `idleTimeout`.

**Cause.** A late row renewed its source's time of activity, so the source neither passed a window nor became idle.

**Fix.** A late row no longer touches the key's sources. A clock that stands still had the same effect without a late row, so each source also stores when its event time last advanced.
If that is more than half of `idleTimeout` before its latest row, the timeout counts from the advance, and a window that leaves without the source is partial. A sort keeps waiting, until `maxHoldTime`.

**Failed attempt.** Always counting from the advance made windows partial whose source had merely ended with two rows of one time (`rekeyedChain`, seed 9).

**Test.** `WindowWaitTest`. The generators' meters have right clocks.

**Cost.** A flag and one number for each source in the key's entry. A source whose rows were never late cannot be told from a backfill, so windows still wait for it.
