# flows10-5: a pause splits the sessions behind a sort whose feeds share their keys (open)

An independent test of the flow fixes sent the same meters through three feeds to a `sort` and a session window. A pause of one feed for longer than `idleTimeout` ended every session as partial.

**Probable cause.** `WindowCloser.markIfDue` makes a record of the backlog due at the latest record of a source that is ahead, which is the present. `EmittedWindows` dates the row by that, so the key has a gap of the whole pause downstream.

**Not fixed, and no fix was tried.** The due time also decides when the record may leave, so the row needs a separate date.

**Test.** `PausedInputTest.keepsTheSessionOfASharedKeyWholeThroughAPause`, an expected failure.

**Why no generator reached it.** The simulated chains have idle timeouts of hours, which no pause reaches.
