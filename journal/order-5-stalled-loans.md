# order-5: stalled sinks held the budget for large entries

**Found by** an independent test of the fix of [stress-2](stress-2-subscription-memory.md), which caused it.

**How it showed.** 24 emitters with a stalled sink each fetched a 7.5 MB entry, and a healthy emitter on their server stopped for 2.9 s.

**Cause.** A lane kept its loan until an idle timeout of 2 to 4 s, and paced entries held the whole budget while they were on their way.

**Fix.** A lane that waits for its sink loses its loan when a task without one waits, and entries above 4 MiB leave a reserve. A shorter timeout
could have taken an entry from a costly step before it finished, again and again.

**Cost.** While the budget is exhausted, a slow emitter fetches an entry more than once.

**Test.** `LargeBacklogsTest.takesALoanFromABlockedTaskForOneThatWaits`.
