# connectors-106: a restart of Mosquitto gives redeliveries to an MQTT 3.1.1 source new ids

**Found.** An independent test of the connectors, with `identity: [meter]`. 1,166 and 1,541 of 12,000 readings got a second id, and none was lost.

**Cause.** Mosquitto 2.0.11 can have more than `max_inflight_messages` unacknowledged, but after a restart it resends only that many until one is acknowledged.
The reader's preview never reaches the last stored message, so it delivers all of them.

**Failed attempt.** In MQTT 3.1.1, a preview that ended at a silent broker with at least 20 matches counted as redeliveries. The script then showed
0 of 12,000 readings with a second id. But the rule lost 20 of 20 new messages: Mosquitto had restarted without its sessions, and a publisher repeated the
first 20 of 300 distinct messages, which got their former packet identifiers. Requiring distinct stored messages would not exclude that case. The change was
discarded, and `MosquittoTest.deliversAFullWindowOfEqualMessagesAtTheFirstReuseInVersion3` fails with it.

**Fix.** In both cases the source receives 20 matches with the DUP flag, and the broker sends no further message before an acknowledgement. A message
only has to be durable for that, not appended. So after 10 ms without a message, a 3.1.1 source commits the previewed ones (`UndecidedMessages`),
acknowledges them and continues the preview. The submission that appends or drops them also removes them, and a successor previews them first.

They are stored as source positions, whose names hold the bytes. A stored type of their own would have needed its own snapshot, hand-over and
compatibility code for the same effect. Looking ahead over an MQTT 5 connection needs no storage, but works only at a broker that has that version.

**Cost.** One commit for each window of redeliveries. Matches beyond 3 MiB count as redeliveries, as those beyond 16 MiB did.

**Removal.** A source that was removed during a preview finished, and its undecided messages ended with its log. Now it does not finish while it has any, so
only a successor or the audited `abandon-source` ends them, as with a backlog (`keepsARemovedSourceWithUndecidedMessagesForASuccessor`). Appending them is
impossible behind the barrier of a deletion, and delaying that barrier would make a change wait for a broker. Each position's value names its session, so
that a source with another `clientId` in the same ingestor does not take them.

**Test.** `MosquittoTest.dropsMoreRedeliveriesThanTheWindowOfVersion3` fails without it, and `deliversAcknowledgedUndecidedMessagesAfterAFailoverIfTheyAreNew`
covers the other outcome. The original script showed 0 of 12,000 readings with a second id, in one run.
