# ops5-5: after a restore, a retry gave the missing requests the 409 of stored ones

**Found by** an independent test of the restore. A total was 51 instead of 81.

**Cause.** A partition knew only a producer's highest sequence and 32 receipts, so it took every lower sequence for stored. The retry of the one unanswered request raised that sequence above the requests that the backup lacked.

**Fix.** For `producerExpiry` after a restore, a partition stores the ranges that an HTTP producer skips (`SkippedSequences`). The entry point sends a request from such a range under a producer id of that range, which has its own receipts. Both follow the ingestor through renames and edits of `partitions`, like all receipts.

| Rejected option | Why |
| --- | --- |
| Tell the operator to stop the producers, or the producers to send `Penstock-Known-Restore` | Both were tried. A producer that follows the manual of 0.4.0 does neither. |
| Refuse the overtaking request | Sequences need not be consecutive, and a producer that keeps no old requests would stop for good. |
| Another text in the 409 | A producer that reads only the status still loses the records. |

**Test.** `ResendTest.storesTheRequestsThatARetryOvertakesAfterARestore`.

**Cost.** The overtaken requests are stored after the one that overtook them. During that period, a producer that skips sequences or starts above 0 has a second window of up to about 500 bytes. It keeps its first range and the three widest others, and the start of the lowest range that it has dropped. `Reason` has two new values.

**Beyond four ranges.** At first, a request from a dropped range got the 409 of a stored one, so its producer lost it without notice. Telling the two apart takes memory for each request of a producer whose sequences are times.
Joining two ranges would store the requests between them twice. The answer is now 410, and the producer has the missing fact: whether the restored cluster has acknowledged that request. The same test covers it.

**Why no generator reached it.** The sources of the simulator's restore run are native producers, and they stop during the restore.
