# operator-36: two large lookup tables of one flow evicted each other

An independent test of the operator's tools found it. With two tables of 116 MiB and the default heap, every log entry parsed both again,
and the flow passed less than one record a second without an error.

A server now sums the distinct tables between a node and its input logs when it prepares a change, and refuses the change with both sizes if
they exceed its cache. Keeping them in memory anyway was rejected: parsing needs more than the result, so the server could run out of heap.
No output changes.

The check does not cover a task that later moves to a server with a smaller heap, or the tables of different flows.

Test: `TableBudgetTest.reportsTablesThatWouldEvictEachOther` covers the sum. The original reproduction now stops at the refusal.

**Cost.** A change whose tables exceed a server's cache together is refused.
