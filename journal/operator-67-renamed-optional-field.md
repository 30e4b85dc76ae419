# operator-67: a reprocess or replay made a renamed optional field null

An independent test of the repairs renamed an optional field of an ingestor. Both repairs succeeded, and delivered null for each value.

A rename cannot be told from a removal and an addition, so both commands now name the fields and ask: `reprocess` for `allowMixedRevisions`, and
`replay` for `allowPartial`. The cost is that option after an unrelated removal and addition.

Tests: `RevisionMixTest.refusesToDropTheValuesOfARenamedField`, `ConfirmedCommandTest.refusesToReplayWithoutTheValuesOfARenamedField`.
