# clients-29: the CSV column A- filled the field A+

**Found by** an independent test of the formats.

**How it showed.** Exported energy was stored as imported energy.

**Cause.** Names were compared without any punctuation.

**Fix.** Names do not match if they have different signs (`+`, `-`, `<`, `>`) at one index. A name without a sign still matches, since `schema infer`
drafts `a` for `A+`.

**Cost.** None.

**Test.** `AmbiguousInputTest.decodesTheIntendedValues` and `namesTheCause`.
