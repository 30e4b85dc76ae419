# storage-20: an idle primary on a stalled disk refused all records and stayed

An independent test of the fixes of history-16 and K20 found it. Other logs had filled the server's limit of unsynced bytes, so this one accepted no entry, and it resigned only
for an unsynced entry of its own.

It now also resigns if the stalled sync makes it refuse appends for 5 s. If all disks stall together, such a log moves once for nothing.

Test: `DegradedDiskTest.movesAnIdleLogOffAStalledDiskThatRefusesAllWrites`.

**Cost.** A log can move once needlessly.
