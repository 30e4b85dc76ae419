# K20: one pipeline's writes got the requests of others refused

Found by the simulator's overload runs.

**Symptom.** An unrelated pipeline was refused for up to 340 ms.

**Cause.** The limits on unsynced bytes and on the size of the write-ahead log made all of a server's logs full.

**Fix.** They now apply only to a log that holds more than a sixteenth of the unsynced limit, or of the normal size. The
others continue up to one and a half times each limit.

**Cost.** Up to 96 MiB can be unsynced. Many small logs together, or one entry that exceeds the margin, can still reach the
second limit, which protects the heap and the disk.

**Test.** `ReplicationTest.refusesOnlyTheLogThatOverloadsTheDisk`.
