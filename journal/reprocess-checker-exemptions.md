# Three checks that reviews found too loose

| Check | It accepted | It now requires |
| --- | --- | --- |
| `ReprocessChecker` | One id with two contents at two emitters after any reprocess, because the run always passed `allowMixedRevisions` | That the leader refused that reprocess without the option. The run now tries without it first. `ReprocessCheckerTest` has both cases |
| `ReprocessChecker` | One id with two contents after an input had moved across a sort | The exemption is removed |
| `RepairTest.reportsTheOutcomeOfAGuard` | Any state with the right reason | The state `failed` |
| `MessageFilterTest` | That apparent redeliveries at a new address are dropped, with no test of their dead letters | `MosquittoTest.makesDeadLettersOfApparentRedeliveriesAtANewAddress` reads those letters |
