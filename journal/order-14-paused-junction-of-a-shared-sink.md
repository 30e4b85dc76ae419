# order-14: a paused junction stops all emitters of a shared sink

An independent test of order paused one of two filters whose emitters share a sink. The other emitter delivered 1 of 10 records, although
the manual said that keys which do not wait for the paused branch continue.

The wait is necessary. A paused junction evaluates nothing, and its backlog can later be reprocessed with any logic. Each record can
therefore still reach the sink through it, and no later record of that key may go first. The manual was wrong, and now says so.

Test: `SharedSinkTest.holdsAllKeysWhileAJunctionOfOneBranchIsPaused`.

**Cost.** None: only the manual changed.
