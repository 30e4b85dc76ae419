# values5-2: a garbled read broke the sum of changes

**Found by** an independent test of the fix of suspects-3, before any release.

**Symptom.** A `set` after `resample` failed on a field of one read. After its correction, the day had 5,009,900 Wh for 9,600.

**Cause.** That fix stored the read and failed only its interval, so later changes were relative to a version that nobody got.

**Fix.** `ReadCheckStep` tries the later stateless steps first. If an expression that reads no field of the interval fails, the read fails and changes no state, as in 0.4.0.

**Test.** `CorrectionsTest.failsAReadOnWhoseOwnFieldALaterStepFails`.

**Cost.** Those steps run twice.

**Still open.** A version that fails on its own values, or in a later junction, is a dead letter, and a sum of `change` lacks it: `StepKnownBugsTest.keepsASumOfChangesRightIfAVersionFailsInALaterStep`.
