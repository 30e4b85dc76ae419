# leads-15: `export` corrupted names with invisible characters

**Found by** an independent test of graph files.

**How it showed.** After `export` and `apply`, a field name with U+202A held the text of its escape, and valid records got 400.

**Cause.** The terminal escapes such characters, and YAML reads escapes only in double quotes.

**Fix.** Names with control, format or separator characters are written in double quotes.

**Cost.** None.

**Test.** `GraphFileTest.exportsNamesThatATerminalEscapesInDoubleQuotes`.
