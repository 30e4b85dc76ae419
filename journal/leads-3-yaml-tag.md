# leads-3: an unquoted expression lost its leading negation

**Found by** an independent test of graph files, and of the console (console-12).

**How it showed.** `filter: ! k.startsWith("test")` kept exactly the records that it should drop, and `valid: !fault` was the empty string.

**Cause.** YAML reads a leading `!` as a tag, and `LocatedDocument` ignored tags.

**Fix.** A tag is a syntax error that asks for quotes, unless it is a standard type such as `!!str`. Restoring the `!` would be a guess, since
`! "a" == b` and `! [1].exists(…)` do not parse as one scalar.

**Cost.** A file with a custom tag, which had no effect, is refused.

**Test.** `GraphFileTest.refusesMalformedFile`.
