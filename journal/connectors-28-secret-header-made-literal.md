# connectors-28: a header that changed from a secret to a literal was missing from the backlog

**Found.** An independent test of the fix of history-8.

**Cause.** Literals came from the record's revision and secrets from the current one, so neither had it.

**Fix.** The logic also names the secret headers, and such a name takes the current literal.

**Cost.** Adding or removing a secret header gates the emitter.

**Test.** `HttpSinkTest.sendsTheCurrentLiteralForAHeaderThatWasASecret`.
