# history-91: with `redirectBacklog`, taking a sink or a key off a `sort` lost the held records

**Found by** an independent test of the fixes of K30, history-52 and history-62, which do not cause it.

**How it shows.** One change moves an emitter with `redirectBacklog`, and rewires it or a key around a `sort`. Neither address receives the held records.
A deleted emitter missed its held records and open windows if the change redirected an unrelated one.

**Cause.** The flag disabled `EndedWindows` for every junction, and the other checks took the two addresses for unrelated destinations.

**Fix.** The planner also compares the new graph with the old one in which the redirected emitters have their new sinks. A sort's former bypasses follow a redirect.

**Cost.** Such a change splits, as it does without the move. A redirect alone still does not.

**Tests.** `StateChangeTest.deliversEachRecordOnceToARedirectedEmitterThatIsRewiredAroundASort`; `WindowEffectsTest.splitsASortThatARedirectedEmitterLeavesOrJoins`,
`remembersAFormerPathAroundASortAcrossARedirect` and `splitsWindowsThatLoseTheirEmitterWhileAnotherIsRedirected`.
