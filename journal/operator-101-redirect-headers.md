# operator-101: a redirected backlog got other literal headers than its redirect had

An independent test of the operator's tools found it: after a later edit of the headers, with `--sink` at the emitter's current URL,
and with `--sink` at the backlog's own URL.

**Cause.** A redirected version stored only the destination. Its headers came from the emitter's newest settings for it.

**Fix.** From feature level 2, the version's logic holds the redirect's URL and literal headers. A segment that is already at the
destination gets them too, unless they are the emitter's own: a redirect without `--sink` must not replace a revision's headers.

**Cost.** Level 1 is unchanged, because a control server of 0.2.0 must reach the same state.

**Tests.** `RepairDestinationTest.deliversABacklogWithTheHeadersOfItsRedirect` and `keepsTheHeadersOfABacklogThatIsAlreadyAtTheCurrentSink`.
