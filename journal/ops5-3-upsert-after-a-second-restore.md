# ops5-3: an upsert ignored all new records after a second restore

**Found by** an independent test of the operator's procedures.

**Symptom.** After one archive was restored twice, about half of the rows never changed again. After a return to the original cluster, none did.

**Cause.** Each restore numbers its records from a random point above 2^62, and a row with a higher number counted as newer.

**Fix.** A row from a restored cluster holds back a live record only within 2^32 numbers, which covers a redelivery. Two restores start that close with a probability of 2^-23 for each partition.

**Test.** `PostgresUpsertTest.replacesTheRowOfAnAbandonedRestore`.
