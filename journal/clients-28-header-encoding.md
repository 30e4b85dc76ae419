# clients-28: a column name in Latin-1 or decomposed Unicode left its field null

**Found by** an independent test of the formats.

**How it showed.** With `ignoreUnknown`, an optional field with an accent lost its values.

**Cause.** Names were not normalized, and the encoding was checked only if no header was found.

**Fix.** Every format matches composed and decomposed names. A CSV name that is not UTF-8 is an error if a field with a non-ASCII name has no column.

**Cost.** None.

**Test.** `AmbiguousInputTest.decodesTheIntendedValues` and `refusesALatin1ColumnNameOnlyIfItMayBeAField`.
