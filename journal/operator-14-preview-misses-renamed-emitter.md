# operator-14: the preview missed that a renamed emitter was silenced

An independent test applied a filter that drops everything, and renamed the emitter in the same change. The preview said
"0 -> 0", and `apply` committed. The leader looked up the current graph's flows by the new id, and the report compared by id too.

The leader now adds the former ids, and the report matches the two sides by node key.

Test: `RepairTest.previewsARenamedEmitterAgainstItsFormerOutputs`.

**Cost.** None is known, and none was measured.
