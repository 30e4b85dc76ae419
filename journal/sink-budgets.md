# Budgets for sinks

Two valid graphs stalled unrelated pipelines. 2,000 emitters with a dead sink exhausted direct memory, because every retry
encoded its request and copied it before the connection was refused. Ten emitters on 1,024 partitions opened 10,240
connections, because every instance had its own. For Kafka, MQTT and PostgreSQL each would also have been a thread.

| Problem | Options | Choice |
| --- | --- | --- |
| Connections grow with partitions | Connecting lazily helps only while the partitions are idle. One stream per emitter and server would put all its encoding, and all its `COPY`s, on one thread. | At most four streams. An emitter with up to four instances on a server behaves as before. |
| An instance closes while its stream goes on | Reopening the stream sends the other instances' requests twice on every move. | Each delivery has its instance's flag, and flagged rows leave the queues. |
| Dividing a resource | Equal shares need the number of pipelines in advance, and waste what idle ones do not use. | A dynamic threshold, as for switch buffers: an account holds at most what is free. One pipeline gets half, and n get 1/(n+1) each. |
| A healthy emitter beside 2,000 dead ones of its pipeline | A lower priority for failing sinks starves them once the healthy ones exceed their threshold. | Failing sinks have a second account. |
| Hung sinks keep what they hold for 60 s or more | | A request that is unanswered for 2 s is aborted if a smaller user waits. This counts as a timeout, so the 2 s double and a slow sink still progresses. |

With three cores for the whole cluster, a server had 164 open descriptors with 10 emitters on 1,024 partitions,
and no server ran out of memory with 2,000 dead emitters.

## Requests that fail because of their size

A gateway that answers 504 or disconnects above 100 KB got the same 714 KB request 38 times in 30 s.

- *Halve after each repeated or probing failure, and double after a success.* Failed: against a sink that fails 3 of 7
  requests at random, the size collapsed, and a test that takes a few seconds took 56 s.
- *A separate limit that each new lane learns from nothing.* 300 of 555 requests failed. New lanes now copy the limit.
- *Chosen: remember the largest request that was accepted.* Only a failure above it counts, until five in a row put it in
  doubt. An increase that fails doubles the number of successes before the next, up to 64.
