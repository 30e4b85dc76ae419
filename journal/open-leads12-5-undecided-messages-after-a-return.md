# leads12-5: undecided MQTT messages are appended again when their session returns

**Found.** A lead of an independent test of the connectors. With Mosquitto and a modelled handover, the first ingestor's source submitted all 20 messages again.
The engine then drops those that still equal the latest reading of their `identity`.

**Cause.** A source that is removed with [undecided messages](connectors-106-redeliveries-beyond-the-window.md) keeps them as positions. Its successor deletes only
its own copy, and a handover back merges positions, which deletes none.

**Not fixed.** Two small designs can lose acknowledged messages, so they were not built:

- The predecessor's set replaces the ingestor's own. If the session returns before the successor has copied it, that deletes the only copy.
- One position counts the session's decided messages. An ingestor that has started the session without a handover counts from 0, so another's count would cover its messages.

A safe one needs a record of each decided set under a unique id, and a rule for deleting those records.

**Test.** `MosquittoTest.appendsUndecidedMessagesOnceIfTheSessionReturnsToItsFirstIngestor`, an expected failure.
