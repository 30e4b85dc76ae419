# stress-2: a backlog in many input logs exhausted the heap

**Found by** an independent stress test.

**How it showed.** One emitter had a backlog of one 3.4 MiB entry in each of 350 logs. When it was resumed, servers reset their sessions and
halted with `OutOfMemoryError`.

**Cause.** Each subscription had its own window of 1 MiB, a publisher sent a whole entry for any positive credit, and nothing bounded the sum.

**Fix.** A publisher stays within the credit, and reports the size of an entry that does not fit. `FeedBudget` shrinks the windows as the number
of subscriptions grows, and lends the credit for a larger entry to a reader that waits for it.

A budget at the publisher would not bound a consumer of 80 servers. One plain budget at the consumer would let a slow sink delay every other
task, and could deadlock a lane that merges two logs. So a task's first partition has a higher limit, a lane with one loan gets those of its other
inputs, and a reader that holds a loan for 2 s while the budget is exhausted loses it.

**Cost.** Two added fields; a server of 0.2.0 ignores them, and is bounded only once it is upgraded. An entry above the window takes one more
round trip and is read twice. On a server with over 32 subscriptions, each has less in flight.

**Test.** `LargeBacklogsTest`.
