# connectors-38: one undecodable message gave 40,000 redeliveries new ids

**Found.** An independent test of the MQTT fixes.

**Cause.** Its redelivery was stored as the latest message, so those after it seemed a whole cycle of packet ids old.

**Fix.** A message that is stored again keeps its position.

**Test.** `MessageFilterTest.dropsManyRedeliveriesAfterThatOfADeadLetter`.

**Cost.** None is known, and none was measured.
