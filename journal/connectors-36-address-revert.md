# connectors-36: reverting an MQTT `address` gave redeliveries new ids

**Found.** An independent test of the MQTT fixes, under load.

**Cause.** The other broker had no session, which discarded the first broker's hashes too.

**Fix.** `SessionHashes` keeps each session's hashes apart. A first attempt discarded them at each new address, which would repeat
messages after a move to another name of the same broker. Such an address now inherits them if the messages are distinct enough for a match
to prove a redelivery.

**Cost.** With few or repeating messages, only `identity` recognizes redeliveries at a new name of the same broker.

**Test.** `MessageFilterTest.dropsRedeliveriesAfterAReturnFromAnotherBroker` and `dropsRedeliveriesAtANewAddressOnlyIfMessagesDoNotRepeat`.
