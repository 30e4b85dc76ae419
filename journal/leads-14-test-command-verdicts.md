# leads-14: `penstock test` gave wrong verdicts

**Found by** an independent test of graph files.

**How it showed.** `~` and `*name` were read as text, so wrong cases passed. A dead letter from a step after a window could not be matched by the
window's fields.

**Cause.** Test files had their own, laxer parser, and dead letters were compared by the junction's input schema.

**Fix.** Test files share the parser of graph files, in which `~` is now null. Dead letters are compared by their own fields.

**Cost.** Aliases and custom tags in test files are refused.

**Test.** `OfflineCommandsTest.readsNullsAndMatchesADeadLetterByItsOwnFields` and `refusesAnAlias`.
