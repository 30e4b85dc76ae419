# operator-50: a replay omitted the id suffix that a redirect had given

An independent test redirected a backlog to a sink where another emitter had used its ids, and then replayed it. Each output arrived
again under the plain id, which was that of the other emitter's output. A replay knew only the suffixes of the current version.

A redirect or reprocess now notes the ranges of revisions that have the emitter's suffix, and both kinds of replay restore it. No
command of the state machine reads those ranges. An emitter keeps its newest 1,024.

Test: `ConfirmedCommandTest.replaysWithTheSuffixThatARedirectHasGiven`.

A review found that a stored redirect of 0.2.0 also got those ranges when it was replayed, so a replica's state depended on the age of its
snapshot. At feature level 1, only a command with limits, which 0.2.0 never wrote, now stores them. A change with `redirectBacklog` has
the field `storesSuffixedRanges` for the same purpose.

The bug remains for redirects of 0.2.0, and has no fix. Once such a segment has retired, a snapshot of 0.2.0 holds nothing that tells whether it had the suffix. Test: `FirstLevelRedirectTest`.

An independent test of the control plane (operator-87) showed that it also remains for a follower of 0.2.0 that applies a later redirect and then writes a snapshot.
A replay then omits the suffix while that server leads. Storing no ranges at level 1 would omit it under every leader.
