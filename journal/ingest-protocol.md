# Ingest: verdicts, failover and threads

All figures: a local cluster (3 data and 3 control servers) on a 32-core virtual machine that other loads shared (load
average 20 to 88), so they are noisy upper bounds.

## An invalid request in a pipeline

A native producer has 32 requests in flight, each naming its predecessor. If request n is invalid, n + 1 has none.

- *The client drops n and renumbers the chain.* Rejected by reasoning: every invalid request costs a go-back-N, and the
  verdict is not final. A delayed copy of n can be accepted after a schema change, when the source has already been told
  "invalid", and a deposed primary can judge under an old schema.
- *Chosen: append an empty batch under n with the complement of the content hash.* The verdict is committed, the chain is
  intact, and a retry that decodes differently gets a conflict, which one lookup with the other hash resolves.

HTTP cannot do this, because a source may correct a body and reuse its sequence. There an empty append under an internal
producer id proves that the primary and its schema are current before a 400 is sent.

## Stale schemas

The partition accepts a batch of an older schema if it still fits. That is not enough: with `ignoreUnknown`, an older
decoder silently drops a field that an active change has added. So the schema is compared on the event loop in the same
task as the append, and any difference means decoding again.

## A request that spans partitions during a schema change

A barrier could reach a partition between a request's verdict and its share. Without any fault, acknowledged records became
dead letters or lost a removed field. In the other direction, a share could lose a new field in a partition that did not
have the barrier yet.

- *Stop giving verdicts in the prepare step.* Rejected by reasoning: sources would wait through compiling, sink checks and
  the consensus commit, also for a change that is then refused.
- *Chosen: drain at the barrier.* A partition that learns of the committed change holds new verdicts, and tells the
  ingestor's other partitions when its own are closed and its source has no unsent share. Each appends the barrier when all
  have said so. Sources wait for one round of shares and one message, and the control plane takes no part. The cost is one
  message per spanning request, which closes its verdict. A share also waits for its verdict's revision.

That version let the entry point send the shares, so the drain needed a timeout of 1.5 s in case the entry point had died. The
independent check then found acknowledged records as dead letters, and requests that were partly accepted, in every run with
faults.

Now the verdict's entry stores the other shares, and its partition forwards them, with the outbox that sources already had. The
drain has no timeout: it needs only the partitions that activation needs anyway. The start of a drain is stored too, because
a successor that had not yet heard of the change could otherwise give another verdict. The cost is that the records of a
spanning HTTP request are written twice, and that such a change takes one more commit. The native protocol sends to each
partition itself and pays neither.

A forced activation can still overtake a share. Each record that is then invalid is dead-lettered whole and listed in the
response. The receipt stores the partition's schema, from which a retry derives the same list.

## A retry after a replacement

A retry that reached the replacement of its ingestor was appended again, under new ids. An independent checker found it with
one request. Each new partition now copies the latest receipt of every HTTP producer from its predecessor before its first
barrier, with the partition that the ids belong to. Another key or partition count would need every share's rows to rebuild
the receipts, so only the verdicts are copied then, and the retry gets 409. A native producer ends with its ingestor.

## Forgotten producers

The first client always sent `previousSequence = sequence - 1`. Partitions forget a producer after 7 idle days, after which
its next request would have been refused forever. Found by reading the partition's code. A request now names its predecessor
only while that is unanswered.

## Failover without heartbeats

Heartbeats on 40,000 mostly idle connections would cost more messages than the records. Instead a producer with a request
outstanding for 400 ms asks another server for the layout every 100 ms, and a server merges concurrent lookups into one call
to the leader. With 50 producers and 20,000 records/s, the longest acknowledgement took 975 ms when a primary was paused
and 434 ms when it was killed (one run each, backoff of an eighth of the stall). The backoff is also the interval at which
the new primary is noticed, so it is now a sixteenth; the gain was not separable from the noise.

## I/O threads

4,000 producers, 8,000 requests/s of 20 JSON records. A profile of the listener's threads showed 29% in socket writes, 25%
in `epoll_wait` and 9% in reads and wake-ups, against about 6% in decoding: the cost is per message. Fewer threads share
more wake-ups. Listener CPU per record, alternating runs:

| Threads | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| 4 | 6,313 ns (with a 2.6 s stall) | 3,563 ns | 3,146 ns |
| 1 | 2,271 ns | 2,292 ns | 4,094 ns (with a 2.5 s stall) |

The limit is now 2, which was not measured: one thread would cap a server's JSON decoding at about 2M records/s. With
requests of 500 records at 1M records/s and 4 threads, the listener took 590 and 701 ns per JSON record, and 432 ns per
binary record.
