# admin-8: a scoped operator's guard cannot restore the use of a secret

An independent test of the administration guarded a change that also deleted an emitter with a secret. The revert was refused, although the same token
could revert.

**Cause.** `ScopeCheck` grants a removed use to the author who removed it, and the author of the revert is `guard`.

**Fix.** It checks a guard's revert as the author of the guarded change, and counts earlier reverts as that author's changes.

**Test.** `GuardTest.revertsWithTheRightsOfTheAuthor`.

**Cost.** None.

**Why no generator reached it.** No random run has scoped tokens.
