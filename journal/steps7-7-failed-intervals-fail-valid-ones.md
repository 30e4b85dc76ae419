# steps7-7: intervals that failed after a `resample` made valid ones dead letters

**Found by** an independent test of the fix of steps7-1.

**Symptom.** In `[resample with correctFor, set, sort]`, the `set` failed on every second interval of a gap of 30 days, and 1,078 valid intervals became dead letters.

**Cause.** The stateless steps ran inside the attempts. Each failure ended one, each attempt rewrote the sort's entry, and one read cannot be divided to fit the limit on written bytes.

**Fix.** The stateless steps first run once as a trial. Its failure is final for the first version of an interval in the batch, and the attempts skip that row.

**Test.** `CorrectionsTest.passesTheValidIntervalsOfALongGapToALaterSort`.

**Cost.** Stateless steps between such a `resample` and a stateful step run twice.

**Why no generator reached it.** No generator fails thousands of intervals of one read.
