# connectors-86: one expired message gave all other redeliveries new ids

An independent test of the fix for connectors-3 counted 29 ids for 15 readings. That fix required an unbroken repetition, but a broker deletes expired messages.
Stored messages may now be missing if their packet ids are skipped too.

It is open if the last stored message has expired, and the next one has too or does not arrive within 2 s. The cause stays, because connectors-3 lost messages.

Test: `MessageFilterTest.dropsRedeliveriesAroundExpiredMessages`.
