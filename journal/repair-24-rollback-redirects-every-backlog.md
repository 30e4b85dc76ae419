# repair-24: a rollback redirects a backlog that should stay

An independent test of the repairs rolled back two moves, one with `redirectBacklog: true` and one with `false`. All 50 records of the second
emitter's backlog went to the former system.

**Cause.** The draft had `true` if any undone change had it, and the property applies to every emitter that the draft moves.

**Fix.** `RedirectChoice` follows each moved emitter back through its renames, and states a choice only if all undone moves agree. Otherwise the
leader refuses the draft until the operator states one, or reverts the moves one by one.

**Test.** `MovedBacklogTest.leavesTheChoiceToTheOperatorIfTheUndoneMovesDisagree`.

**Cost.** Such a rollback needs `--redirect-backlog`. The history records a redirect only for a change of host or scheme, so any other move counts as
`false`.

**Why no generator reached it.** The simulator builds its own rollbacks, without the drafts of the API.
