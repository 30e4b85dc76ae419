# connectors-41: a backlog got the new value of a literal header that became a secret

**Found.** An independent test of the connectors.

**Cause.** A current secret took precedence over the revision's literal.

**Fix.** The literal takes precedence.

**Test.** `HttpSinkTest.sendsTheRevisionsLiteralForAHeaderThatIsNowASecret`.

**Cost.** None is known, and none was measured.
