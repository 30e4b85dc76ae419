# clients-26: a cut-off server ended producers with a valid token

Found by an independent test of the clients. A token that was created during the cut got 401 or UNAUTHORIZED there.

**Cause and fix.** A server trusted its copy of the tokens however old it was. Without a control leader, it now answers an unknown token with 503 or
UNAVAILABLE, so clients try another server.

**Cost.** While no leader exists, a wrong token is retried. For the time until a server notices the cut, see clients-42.

**Test.** `AuthorizationTest.deniesAnUnknownTokenOnlyWhileItHasALeader`.
