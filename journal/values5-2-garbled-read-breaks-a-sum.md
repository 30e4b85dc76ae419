# values5-2: a garbled read broke the sum of changes

**Found by** an independent test of the fix of suspects-3, before any release.

**Symptom.** A `set` after `resample` failed on a field of one read. After its correction, the day had 5,009,900 Wh for 9,600.

**Cause.** That fix stored the read and failed only its interval, so later changes were relative to a version that nobody got.

**Fix.** `ReadCheckStep` tries the later stateless steps first. If an expression that reads no field of the interval fails, the read fails and changes no state, as in 0.4.0.

**Test.** `CorrectionsTest.failsAReadOnWhoseOwnFieldALaterStepFails`.

**Cost.** Those steps run twice.

**A version that fails on its own values** was still missing from the sum. The key's entry now stores its `change`, and the interval's next version includes it (`UndeliveredChanges`).
So the sum equals the last delivered versions. Tests: `CorrectionsTest.addsTheChangeOfAFailedVersionToTheNext`, `keepsTheChangeOfAFailedVersionAfterTheFailingStepIsRemoved` and
`StepKnownBugsTest.keepsASumOfChangesRightIfAVersionFailsInALaterStep`. The later steps run in attempts, as stateful ones do.
No generator reached it, because the reference evaluator had the product's rule. It now keeps each interval's last delivered value.

**In a later junction**, the `resample` cannot learn of the failure, and no version retracts one that passed. As for the filter of suspects-4, the plan is refused if an unguarded expression
can fail on a corrected field before a sum of `change` (`FailureCauses`). Test: `CorrectionCheckTest.refusesAStepThatFailsOnSomeVersionsInALaterJunction`.
An integer overflow, or a failure despite a guard, is still a dead letter whose `change` the sum lacks.
