# A status request cancelled a junction's costly batch

**Found by** `OversizedInputTest`: `keepsTheDeadLettersOfALargeRequest` timed out with a state step, and a test of
repeated steps took two minutes.

**Symptom.** A flight recording showed the junction evaluating its first entry about 28 times a second, without progress.

**Cause.** `LogOutput.getWarning` read the overdue window through `LogState.getStore`, which revokes the store's loan. So
each status request cancelled and undid the running job, and a batch that took longer than the polling interval never finished.

**Fix.** `LogState.getOverdueWindow` reads the volatile field without taking the store. It has no cost.

**Test.** The two process tests, which poll the status while the batch runs. Whether they fail depends on the ratio of
the batch's duration to the polling interval. No simulator check for it was added.
