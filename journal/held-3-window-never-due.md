# held-3: one window never became due, and blocked all later ones of its key

An independent test of the stateful steps found it. Behind a keyed relay, 60 of 60 later windows stayed open while one meter of the feeder kept sending.

**Cause.** `markDueWindows` stops at the first window that is due already, so it needs all earlier ones to be due. A source that had passed them was removed when it became idle,
and a window that another source then opened before them was not marked.

**Fix.** A new window is also due if the next one is. A key that release 0.4.0 has left in that state recovers with its next records.

**Test.** `WindowWaitTest.completesAWindowThatOnlyAnIdleSourceHasPassed`. No generator lets one source of a key catch up, with a gap, for longer than `idleTimeout` after another has stopped.

**Cost.** One binary search for each new window.
