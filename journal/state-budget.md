# The memory for keyed state

**Problem.** When the state on a server reached its limit, every junction above 1/64 of it refused all entries, barriers and
heartbeats included. A `deduplicate` on 6.6M keys stopped an unrelated junction with 17 MiB. It could not evict, because only
batches evicted, and it could not be reverted or deleted, because it never reached its barrier.

**Who waits.**

| Option | Why not |
| --- | --- |
| A fixed quota per pipeline | A server with one large junction and many small ones, the usual case, would waste most of its memory. |
| Only the largest pipeline waits | The second largest then grows without a bound. |
| Spill to disk | Nobody would wait, but every lookup could fault, and the disk needs a budget of its own. Not built. |
| A pipeline may hold four times the free memory | Chosen. This is the dynamic threshold of shared switch buffers. It needs no ranking, always leaves room for a smaller user, and gives a lone pipeline the same limit as before. |

**Eviction cannot follow the wall clock.** The next record of a waiting junction has an old ingest time, and must see the entries
that were live then. So a waiting junction evicts only up to that record's time. To get further it must process records, for which it
may use a reserve if its segment is closed or its backlog is older than its timeout. Beyond the reserve it needs an operator.

**Freed entries.** They were reusable only by their own table, so an expired state still counted against everyone. A pipeline's
share now counts only live entries, and a table that is three quarters free is copied in small steps into a new one. Moving entries
within the table would have needed doubly linked free lists, and would not have shrunk the directory.

**A failover that does not fit** waits in its replay, where no command reaches it. If the junction is removed and its backlog is
discarded, the replay starts again without the keyed state, so that the log can serve and retire.
