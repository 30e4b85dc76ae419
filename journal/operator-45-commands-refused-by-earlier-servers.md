# operator-45: servers of 0.2.0 refused this release's commands

**Found by** an independent test of upgrades.

**How it showed.** `replay`, the `backlog` repairs and `token create` got 400 for an unknown property.

**Cause.** The commands always send the new properties that guard against repetition and concurrent changes.

**Fix.** After such a refusal, the command tries the other servers, and then omits the refused guard. Any other unknown property is still an error.

**Cost.** While only servers of 0.2.0 answer, a command has the guarantees of that release.

**Test.** `ApiClientTest.omitsAGuardOnlyAfterEveryServerHasRefusedIt`.
