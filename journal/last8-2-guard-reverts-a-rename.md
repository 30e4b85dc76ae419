# last8-2: a guard reverted the rename of a junction with dead letters

**Found by** an independent test of the guards.

**Symptom.** After a change of another pipeline, the guard of a plain rename reverted it for a failure that the junction had before too.

**Cause.** The failures without the change were filtered by the scope, which has only current ids.

**Fix.** They are filtered by their node's successor.

**Test.** `GuardTest.passesTheRenameOfAFailingJunctionBesideALaterChange`.
