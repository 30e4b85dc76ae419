# ops11-2: writes that failed for 2 s deleted all retained files

**Found by** an independent test of the operator's tools, from a lead of an earlier review. 10,001 of 75,001 records stayed replayable, with 77 GB free.

**Cause.** Since [quota-1](quota-1-failed-write-halts-the-server.md), any failed write on a disk with free space counted as a quota, and so set the usable space to 0.

**Fix.** Only `ENOSPC` and `EDQUOT` do that. Another failure still refuses records and moves the primaries, but deletes nothing. The JDK gives only the error's text,
so `SpaceErrors` compares it with the C library's `strerror` in the same locale.

**Rejected.** A delay before the eviction would stall a server under a real quota, and still delete the files in a longer fault.

**Tests.** `RetentionTest.keepsEntriesWhileWritesFailForAnotherCauseThanSpace`, and `SpaceErrorsTest`.

**Why no generator reached it.** The simulated disk failed writes only for lack of space.
