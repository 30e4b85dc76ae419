# Containment on servers with one processor

## Problem

On four data servers with one core each, six kinds of costly pipeline delayed other pipelines by 111 to 898 ms, against a
bound of 100. Each cause below was found by matching the slow records of `bench hostile` with a CPU profile, the collector's
log and `/proc/stat` of every server, and later with the tasks of each slow iteration of the shard.

Every figure is from one run of about three minutes, on virtual machines whose network tunnel uses the same core. A busy
machine also lost 15 to 27% of its time to the host. Most runs contained several changes, so few gains were measured alone.

## The collector

| Option | Result |
| --- | --- |
| G1, at least 128 MiB young, growing heap | Pauses of up to 504 ms. Most of their time was `memcpy` of survivors into memory that was touched for the first time. |
| Generational Shenandoah | Pauses below 15 ms, but slower code: the largest latency with no costly pipeline was 363 ms against 199, and 1,293 with dead sinks. |
| ZGC, touched heap | No pauses, and latencies like the next row's. Each cycle made the shard pass the entry barrier of every method again, which took about half of its time for 150 ms. It also needs an ahead-of-time cache of its own. |
| G1, touched heap, 64 MiB young | Pauses of up to 102 ms while 5,120 tasks were created. |
| The same with 32 MiB (chosen) | Up to 39 ms for the same pipeline. |

A remark pause still takes up to 180 ms, mostly to unload code. Turning that off would leave the classes of old expressions
to full collections. `diamonds` caused full collections of 210 ms: no marking starts during the eight mixed collections, and large
arrays filled the heap meanwhile. There are now two.

## Work that was not charged or not divided

| Kind | Cause | Change |
| --- | --- | --- |
| `producerIds` | The PKIX key manager ran PBKDF2 in every handshake, 40% of the HTTP threads' time. | The key is decrypted once. The same sources then got 28,969 requests through instead of 4,396. |
| `deadSinks` | Each emitter held its own copies of the same slices, 300 MB on one server. | Weak references share them, and the minimum window shrinks in a pipeline that exceeds the server's limit. |
| `deadSinks` | Netty defers `connect`, so 200 of them ran outside the pipeline's turn. Each hanging sink got up to 1 MB. | The turn includes the call, and a first request has 32 KiB. |
| `slidingWindows` | Decoding and emitting windows had no cost, so a flush never left the shard. Adding a window scanned all others of the key. | Both are fixed. The simulator then found that a flush whose last step ran on a worker started again for ever. |
| `unboundedState` | The shard waited for the store worker's queue, which gains nothing on one core. | Such a server has no store worker, and a batch that overruns sends the next to the low-priority pool. |
| `diamonds` | The size estimate omitted id suffixes, so a request was encoded several times, on every connection in one task. | Suffixes count, and a turn ends after 1 ms. |
| `partitions` | A discard restarted 5,120 tasks at once, and a status query visited them at once. | Both proceed in steps. A pipeline with over 256 ready lanes returns to the loop after each quantum. |
| Several | Single flows stood for 250 or 600 ms on idle servers, which are one and two TCP timeouts. This was inferred, not traced. | The mesh asks for a minimum timeout of 50 ms. |

HTTP threads, large decodes, compilation and log maintenance now run at nice 5. Sixteen HTTP threads would outweigh the shard
even so, and a server therefore has four for each core. With one core they and the evaluators run at nice 10, and the fast compiler
and the marking thread at 5. In one pair of runs, that lowered the largest latency from 372 to 205 ms under `diamonds` and from 545
to 299 under `partitions`. The longest wait for a safepoint rose from 25 to 32 ms.

## What remains

A run of 30 minutes still exceeded the bound in 24 of 54 costly pipelines, with delays of up to 556 ms. Seven kinds that had caused at most
39 ms in the earlier run of 10 minutes caused 56 to 167. The runs used different machines, and the cause was not isolated.

Messages from peers, timers and queued tasks run in arrival order and are charged to nobody. A pipeline with thousands of logs
or tasks causes five to ten times as much of that work as its lanes do, so fair turns do not protect the others from it.
Bytes on the network are not shared by pipeline either, and a burst of 1 MB kept the shard off the core for about 30 ms.

A controller that pauses the largest pipeline whenever the loop is late was considered and not built. The compiler alone makes a
new server's loop late, so it would also have throttled every ordinary busy pipeline.
