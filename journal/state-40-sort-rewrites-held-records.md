# state-40: a sort wrote all held records of a key to its log with each batch

A simulation with a nearly full disk showed it. A key's held records were one value, so with 100 records of 4 KiB each new one appended about 400 KiB.

From feature level 2, a key with more than two open windows stores each record of at least 256 bytes once, in a table of its own (`LargeFields`).
A batch still rewrites about 50 bytes for each held record of its keys, and the smaller records.

Cost: one more lookup, write and deletion for each such record, and a second copy of its key.

Test: `HeldRecordSizeTest`.
