# operator-111: a second redirect did not correct the headers of the first

An independent test of the fix for operator-101 found this regression: the command committed, and the backlog kept the mistyped header.

**Cause.** A redirect with the emitter's own headers skipped every segment at that destination, to keep the headers of its revision.

**Fix.** From feature level 2, a segment that is already redirected always gets the new redirect's headers.

**Cost.** A redirect without `--sink` also replaces the headers of an earlier redirect.

**Test.** `RepairDestinationTest.correctsTheHeadersOfARedirectWithThoseOfTheEmitter`.
