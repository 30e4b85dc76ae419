# connectors5-2: one record stopped an HTTP emitter with `onReject: deadLetter`

An independent test of the fixes of connectors found it: the sink's 400 quoted an alarm text that contained `The SSL certificate error`, and the record was retried without end.

**Cause.** The fix of suspects-16 searched every 400 for the phrases of a TLS refusal.

**Fix.** The body must start like the page of nginx, Apache or Go.

**Test.** `HttpSinkTest.rejectsARecordWhoseQuotedTextIsThatOfATlsRefusal`.
