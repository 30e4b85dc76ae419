# io5-5: another name of the same MQTT broker repeated readings under new ids

**Found by** an independent test of the connectors.

**Symptom.** Breakers gained 58 and 100 events in 8 edits of `address`.

**Cause.** An unknown address got the stored hashes only if messages hardly ever repeat, since another broker's messages could match them.

**Fix.** It always gets them. Until its first new message is stored, a match is unproven, and ambiguous ones become dead letters also under `redelivery: drop`. Others are appended, so that `identity` decides. Dropping those at once failed `MosquittoTest.forgetsThePacketIdsOfTheFormerBroker`. If that message does not continue the packet identifiers, the broker counts as another one.

**Test.** `MessageFilterTest.provesRedeliveriesAtANewAddressOnlyIfMessagesDoNotRepeat`, which replaces the test of the former rule, and `keepsTheHashesOfAnotherBrokersExistingSessionApart`.

**Cost.** Such an edit can leave dead letters to purge.

**Why no generator reached it.** The former rule was intended, and tested as such.
