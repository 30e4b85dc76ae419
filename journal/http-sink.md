# The HTTP sink: order, lanes and timeouts

HTTP gives no order between concurrent requests, and a request that timed out may still be handled later.

- *Several requests in flight, acknowledged in order.* Rejected by reasoning: if the first fails and the second succeeds,
  first deliveries are reordered.
- *A fixed number of key-hash lanes.* Keeps order, but multiplies the requests and copies every row even for a fast sink.
- *Chosen: one lane, and more only while full requests are slow.* A slow sink whose requests are not full gains nothing from
  lanes, because one request already carries everything queued. The count changes only when the lanes are idle.

Every request is a prefix of its lane's queue. So a late copy of a timed-out request holds only records whose predecessors
are acknowledged or in the same request, and a timeout is safe at any length. It doubles on each expiry, so that a sink
which needs longer than the timeout for every request still makes progress.

Bisection uses the same mechanism: it only limits the length of the next prefix. Three rejected records among 1,000 take
fewer than 70 requests.

The connection that is opened ahead of the first request is closed after 1 s without use, because a server that handles one
connection at a time would otherwise wait on it and serve no other emitter.

At 1M JSON records/s of six fields, on a shared and heavily loaded machine, the emitter threads took 471 and 565 ns per
record: about 40% encoding, 18% socket writes and 12% `epoll_wait`. The one copy from the encoder's array into the socket
buffer was not among the 16 hottest frames, so the encoders do not write to direct memory.

## Slow sinks

A change of the lane count used to wait until every lane's queue was empty. A backlog that was spread over 8 lanes therefore
never got 32, and new records waited for the slowest lane. It now waits only for the requests in flight, and spreads the queues
again. With a sink that answers after 200 ms, one backlog drained at 21 MB/s on 8 lanes and, a second later, at 35 MB/s on 32.

That was the wrong guess for a p99 of seconds in this workload:

```sh
bin/penstock bench single --set graph.pipelines=20 --set graph.rateSkew=1.15 --set load.rate=100000 --set load.sites=20 \
  --set load.maxNoteBytes=2000 --set load.httpShare=0.3 --set sinks.httpShare=0.3 --set sinks.delay=200ms \
  --set changes.count=0 --set duration=20s
```

On 8 cores of a loaded machine its p99 was 9,503, 228 and 245 ms before, and 12,845, 2,376, 277 and 227 ms after. The tail is a
source's. One HTTP site has a third of the load and one request of at most 4,096 readings in flight, so it falls behind while a
request takes over about 120 ms, as on cold JVMs. In the last run its own lag peaked at 2.3 s during the warm-up, and its flow's
latency at 2.6 s. With native sites only, one run had a p99 of 215 ms.
