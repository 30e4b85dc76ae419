# leads-13: `HEAD` answered 200 on every `GET` route

An independent test got 200 for `HEAD /readyz` from a server that was cut off, and for `HEAD /v1/tokens` with an unknown
token. Javalin answers `HEAD` itself when a route has only a `GET` handler.

The API's calls and the probes now register their `GET` handler for `HEAD` too.

Test: `AuthorizationTest.answersHeadWithTheStatusOfGet`.

**Cost.** None is known, and none was measured.
