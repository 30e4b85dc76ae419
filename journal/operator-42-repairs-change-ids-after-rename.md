# operator-42: after a rename, two repairs gave one output two ids

An independent test renamed the second emitter of a sink. Since operator-15, `replay` used the name from the record's revision in
the id's suffix, while `reprocess` and `dead-letters replay` used the new one.

`dead-letters replay` now restores the names as `replay` does, which costs a search of the history per page. At feature level 2,
`reprocess` derives a node version with the emitter's former id. For a renamed input of a diamond, `InputNames` also derives
the versions of the nodes upstream; a field of the command selects that, so stored commands replay as before. Before level 2, a
control server of 0.2.0 could not derive them, so such a reprocess needs `allowMixedRevisions`.

Tests: `JunctionRepairTest.reprocessesWithTheIdsFromBeforeTheRenameOfADiamondsInput`,
`RepairTest.reprocessesWithTheIdSuffixFromBeforeARename` and `replaysDeadLettersWithTheIdSuffixFromBeforeARename`.
