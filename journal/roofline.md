# Roofline of `single`

## A record

The limits are single-threaded microbenchmarks with warm caches ([record-formats.md](record-formats.md),
[keyed-state.md](keyed-state.md), [single-machine-speed.md](single-machine-speed.md)). They leave out sockets and TLS, so
they are lower bounds. The measured columns are CPU time by thread with 2 ms polls, when an entry held 1,000 readings.

| Thread | Stages | Per entry | Limit, JSON, ns | Measured, JSON | Limit, binary | Measured, binary |
| --- | --- | --- | --- | --- | --- | --- |
| Listener | Read about 100 B, decode, acknowledge | 8 reads, 8 writes | 107 | 560 | 46 | 246 |
| Event loop | Pack to 17 B, replicate with TLS, unpack, evaluate | 4 messages, about 4 wake-ups | 125 | 791 | 125 | 674 |
| Log writer | Write and sync 3 × 17 B | 3 writes, 3 syncs of 50 µs | 150 | 384 | 150 | 368 |
| Emitter | Encode, send | 2 messages, 2 wake-ups | 70 | 499 | 59 | 154 |
| Other | JIT, collector, preallocation | | 0 | 181 | 0 | 154 |
| Control servers | One change a second; half is JIT | | 0 | 231 | 0 | 200 |
| Total | | | 452 | 2,646 | 380 | 1,796 |

With the final 4 ms polls the limits are 377 and 305 ns, and the totals about 1,870 and 1,580 ns: five times the limit.

The distance is mostly the cost of a wake-up on a virtual machine. The event loop's profile is flat: no Java method has
more than 1% of the samples, and `RecordCodec` has about 4% in all. A sync that costs 50 µs in a loop costs about 130 µs
between sleeps. On an overloaded machine, where entries grew and threads rarely slept, the four threads took 630 to 710 ns
together. Longer polls would approach that, but the p99 goal of about 12 ms leaves no room. Binary cannot be three times
as cheap as JSON while both pay these fixed costs.

While the listener's interval followed only its own utilization, the binary format polled more often than JSON, and measured
442k to 467k readings per CPU-second. The interval now counts the event loop's time too.

Sending to the third replica in larger batches [gained little](single-machine-speed.md#a-lazy-third-replica). Not tried:
reading a sink's acknowledgements only with the next delivery.

## A change

| Stage | Limit | Measured |
| --- | --- | --- |
| Submission to `active` | Seven round trips and three syncs: about 3 ms on one machine, 25 ms at 3 ms a round trip | Median 19 to 21 ms on one machine |
| Stall with three partitions | One message | Median gate 1.4 ms; maximum stall 8 to 47 ms in runs of 200 changes |
| Compiling a junction of two expressions | | 2.1 ms of CPU |
| Killed primary | A refused connection, one consensus commit, a seal and one replicated entry: about 10 ms | 134 ms |

These paths run too rarely to be fully compiled, and most of the largest stalls have causes outside the change; see
[change-cost.md](change-cost.md).
