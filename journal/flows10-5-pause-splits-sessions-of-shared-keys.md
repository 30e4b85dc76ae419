# flows10-5: a pause splits the sessions behind a sort whose feeds share their keys

An independent test of the flow fixes sent the same meters through three feeds to a `sort` and a session window. A pause of one feed for longer than `idleTimeout` ended every session as partial.

**Cause.** `WindowCloser.markIfDue` made a record of the backlog due at the latest record of a source that is ahead, which is the present. `EmittedWindows` dates the row by that, so the key has a gap of the whole pause downstream.

**Fix.** The record is due when the other source had passed it, as it would have been without the pause. The next due record and the arrival of the held record that has passed it both bound that time.
A separate date for the row would not have been enough: the key's later rows wait behind it, and the stream's time passes the timeout downstream meanwhile.

**Cost.** One binary search for each record that another source has already passed.

**Test.** `PausedInputTest.keepsTheSessionOfASharedKeyWholeThroughAPause`.

**Why no generator reached it.** The simulated chains have idle timeouts of hours, which no pause reaches.
