# operator-62: after a rename and a move, a reprocess and a replay used different names

An independent test of the fix of operator-42 renamed an emitter and moved it to a shared sink. The reprocess kept the former name
only if the backlog already had a suffix, while a replay always uses the name of the record's revision.

A reprocess now always keeps the former name, also for a suffix that only a conflict with earlier ids adds. Commands without
`keepsInputNames` replay as before. The test also showed that both kinds of replay gave such an added suffix the current name, because
they searched the history only for the names in current suffixes. They now search for the emitter's too.

Cost: before feature level 2, a reprocess after a rename needs `allowMixedRevisions` if the emitter now has a suffix or another sink.

Tests: `ConfirmedCommandTest.reprocessesAndReplaysWithOneSuffixAfterARename`,
`RevisionMixTest.refusesARenamedAndMovedEmitterAtTheFirstFeatureLevel`.
