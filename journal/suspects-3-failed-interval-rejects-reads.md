# suspects-3: one failed interval rejected all later reads

**Found by** an independent test of suspected faults.

**Symptom.** With a `lookup` after `resample` that failed for one interval, 0 of 48 later intervals arrived, and 49 reads became dead letters.

**Cause.** The failure undid the read, so each later read emitted the same interval again.

**Fix.** The steps after a `resample` are a `Stage` of their own, as after a `window`. The interval is the dead letter.

**Test.** `CorrectionsTest.failsOnlyTheIntervalOnWhichALaterStepFails`, and the failing step of `CorrectionReferenceTest`, whose reference had the same rule as the bug.

**Cost.** Such a letter has the interval's id and fields, and no longer the read's.
