# operator-50: a replay omitted the id suffix that a redirect had given

An independent test redirected a backlog to a sink where another emitter had used its ids, and then replayed it. Each output arrived
again under the plain id, which was that of the other emitter's output. A replay knew only the suffixes of the current version.

A redirect or reprocess now notes the ranges of revisions that have the emitter's suffix, and both kinds of replay restore it. No
command of the state machine reads those ranges. An emitter keeps its newest 1,024.

Test: `ConfirmedCommandTest.replaysWithTheSuffixThatARedirectHasGiven`.
