# held-5: `expireAfter` rejected corrections within `correctFor`

**Found by** an independent test of the stateful steps.

**Symptom.** 15 of 24 corrections of a read that was 4 intervals old failed with "the reads around it are older than expireAfter".

**Cause.** `KeyReads.loadNeighbors` always read three pages before the read, and failed if any had expired.

**Fix.** It reads backward only until it has three earlier reads.

**Test.** `CorrectionsTest.correctsAReadWhoseNeighborsHaveNotExpired`. No random run combined `expireAfter` with corrections.
