# connectors-50: a scoped operator could use a granted secret for another client's subscription

**Found.** A review of the fix of K25.

**Cause.** A `SecretBinding` omitted `clientId` and `group`. With them, a source takes over another MQTT session, or overwrites another
consumer group's offsets.

**Fix.** A named subscription is a binding of its own. The default names of the operator's pipelines need no grant, so it can
still rename an ingestor.

**Cost.** A token without scopes must apply any other new name.

**Test.** `ScopedChangeTest.refusesAGrantedSecretForTheSubscriptionOfAnotherClient`.
