# disk-2: small spill files used up the inodes

**Found by** an independent test of storage under stress.

**Symptom.** With 256 quiet partitions beside a busy one, a file system of 512 MiB had no inode left after 50 to 100 s. Ingestion stopped for good, and a server halted and could not start.

**Cause.** Each cycle of the write-ahead log wrote a file for each log. Backlog files were never merged, and retained ones more slowly than they arrived. All handling of a full disk looked at free bytes.

**Fix.** A new spill file takes in the small ones before it, like a binary counter, so merging needs no write of its own and cannot fall behind. And a file system that is short of inodes reports no free space, so it evicts retained files, retries writes and starts as a full one does.

**Test.** `RetentionTest.keepsTheBacklogOfAQuietLogInFewFiles` and `InodeCountsTest`. The simulated disk has no inodes.

**Cost.** An entry of a quiet log is copied a logarithmic number of times, until its file has 32 KiB.
