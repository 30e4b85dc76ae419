# connectors-86: one expired message gave all other redeliveries new ids

An independent test of the fix for connectors-3 counted 29 ids for 15 readings. That fix required an unbroken repetition, but a broker deletes expired messages.
Stored messages may now be missing if their packet ids are skipped too.

**Second fix.** That failed if the last stored message had expired, and the next one had too or did not arrive within 2 s. Now any packet id that skips all
later stored ones confirms the matches. If no message follows for 1 s, the reader subscribes to `$SYS/broker/version`, whose retained message Mosquitto sends
with the session's next packet id. A broker that has reused ids sends a lower one, so the messages of connectors-3 are still delivered.

**Cost.** One subscription in that case.

**Test.** `MessageFilterTest.dropsRedeliveriesAroundExpiredMessages` and `MosquittoTest.dropsRedeliveriesIfTheLastStoredMessageHasExpired`.

**Open.** A user who may not read that topic (`dropsRedeliveriesBeforeAnExpiredMessageWithoutAccessToTheProbe`). The connection then carries the same bytes
as in `deliversEqualMessagesAtTheFirstReuseOfTheirPacketIds`, where dropping them loses messages. So they are delivered.
