# operator-42: after a rename, two repairs gave one output two ids

An independent test renamed the second emitter of a sink. Since operator-15, `replay` used the name from the record's revision in
the id's suffix, while `reprocess` and `dead-letters replay` used the new one.

`dead-letters replay` now restores the names as `replay` does, which costs a search of the history per page. At feature level 2,
`reprocess` derives a node version with the emitter's former id. It still uses the new name of a renamed input of a diamond,
because that needs derived versions of the nodes upstream.

Tests: `RepairTest.reprocessesWithTheIdSuffixFromBeforeARename` and `replaysDeadLettersWithTheIdSuffixFromBeforeARename`.
