# connectors-106: a restart of Mosquitto gives redeliveries to an MQTT 3.1.1 source new ids

**Found.** An independent test of the connectors, with `identity: [meter]`. 1,166 and 1,541 of 12,000 readings got a second id, and none was lost.

**Cause.** Mosquitto 2.0.11 can have more than `max_inflight_messages` unacknowledged, but after a restart it resends only that many until one is acknowledged.
The reader's preview never reaches the last stored message, so it delivers all of them.

**Failed attempt.** In MQTT 3.1.1, a preview that ended at a silent broker with at least 20 matches counted as redeliveries. The script then showed
0 of 12,000 readings with a second id. But the rule lost 20 of 20 new messages: Mosquitto had restarted without its sessions, and a publisher repeated the
first 20 of 300 distinct messages, which got their former packet identifiers. Requiring distinct stored messages would not exclude that case. The change was
discarded, and `MosquittoTest.deliversAFullWindowOfEqualMessagesAtTheFirstReuseInVersion3` fails with it.

**Open** (`testing/known-bugs/run.py connectors-106`). In both cases the source receives 20 matches with the DUP flag, and the broker sends no further
message before an acknowledgement. Acknowledging one that is not appended risks its loss, so they are delivered. Not tried: storing the previewed
messages durably, acknowledging them, and deciding afterwards, which needs a new stored format.
